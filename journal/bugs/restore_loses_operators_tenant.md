# A restore on another host lost the operator's tenant

**Found by.** A model tester.

**How it showed.** A VM that `vm add --tenant` had isolated arrived from its images in the empty tenant. A container likewise got the tenant of its runtime.

**Cause.** Only the source's agent knew of the operator's order.

**Fix.** The tenant travels with the images. `vm arrive --images` and the runtimes take it from there. If the target has been told another for that container, it gets a tenant of its own. The test covers the command, and the runtimes' part was checked once by hand, with Podman and CRIU.

**Test.** `tests/bugs/isolation/restore_loses_operators_tenant.py`
