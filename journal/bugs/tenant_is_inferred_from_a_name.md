# A tenant was inferred from a name

A VM that was added with no tenant got that of a crashed VM of its name, though it could be a stranger. See [declared tenants](../declared-tenants.md).

**Test.** `tests/bugs/isolation/tenant_is_inferred_from_a_name.py`
