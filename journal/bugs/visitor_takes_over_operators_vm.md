# A visiting container took over an operator's VM

**Found by.** A tester, a model.

**How it showed.** A container `db` ran in the namespace of the VM `db-1`. That VM moved to the containers' tenant, and was removed at the container's end.

**Cause.** The agent took any name that began with `db-` for the container's own, with a number added.

**Fix.** It does so only for a VM that has enrolments.

**Test.** `tests/bugs/isolation/visitor_takes_over_operators_vm.py`
