# A visitor chose the tenant of an operator's VM

**Found by.** A tester, a model.

**How it showed.** A container named blue, and ran in an operator's VM. The next `vm add` of that VM put it in blue.

**Cause.** [An earlier fix](reload_undoes_removal_of_operators_namespace.md) kept a visitor's choice in an enrolment. That also left the VM departed after the visitor's checkpoint.

**Fix.** A visitor gets no enrolment.

**Test.** `tests/bugs/isolation/refused_visitor_chooses_operators_tenant.py`
