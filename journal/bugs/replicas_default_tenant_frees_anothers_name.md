# One replica's default tenant freed another's name

**Found by.** A tester, a model.

**How it showed.** `web` had the tenant red. The operator gave `web-2` the default, and `web`'s replacement was then in the shared tenant. A mere restart also put `web-2` in a tenant of its own.

**Cause.** Since [an earlier fix](renamed_containers_namesake_is_shared.md), both counted as having the name `web`.

**Fix.** The default tenant frees only the VM's own name. A container that ran before its namesake got a tenant, or has been given the default, is marked by its id as replacing nobody.

**Test.** `tests/bugs/isolation/replicas_default_tenant_frees_anothers_name.py`
