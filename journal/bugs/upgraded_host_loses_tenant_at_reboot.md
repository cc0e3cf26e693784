# An upgraded host lost its tenant at a reboot

**Found by.** A tester, a model.

**How it showed.** `host` got the tenant red under the build b0b93e15. After an upgrade and a reboot it was in the shared tenant.

**Cause.** That build did not mark which grant is the host's.

**Fix.** A new worker marks the grant of the VM that has the host's namespace.

**Since then.** This fix has given way to [declared tenants](../declared-tenants.md).

**Test.** `tests/bugs/upgrades/tenants_of_0_5_0_are_lost.py`
