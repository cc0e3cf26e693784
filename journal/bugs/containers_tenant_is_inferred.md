# A container's tenant was inferred from ids and times

A container got a tenant by an id that its user had chosen, by its earlier names or by a time stamp. See [declared tenants](../declared-tenants.md).

**Test.** `tests/bugs/isolation/containers_tenant_is_inferred.py`
