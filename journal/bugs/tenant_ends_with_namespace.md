# An operator's tenant ended with the namespace

**Found by.** A model tester.

**How it showed.** A VM was added with `--tenant red`, crashed, and was added in a new namespace without that option. It was silently in the empty tenant. Discovery, a VM under QEMU and a restarted container lost the tenant too.

**Cause.** The agent knew an operator's order only by the namespace's cookie.

**Fix.** It also stores a *grant*, by the VM's name or the container's id. The next run inherits it. After a plain `vm remove`, or with a new container's id, the name may be another VM's. To inherit then would let a stranger into the tenant, and not to inherit would let the VM out of it. So that VM gets a tenant of its own. The agent keeps the last 1,024 grants of VMs that have ended, until the host reboots.

**Since then.** This fix has given way to [declared tenants](../declared-tenants.md).

**Test.** `tests/bugs/isolation/tenant_is_inferred_from_a_name.py`
