# `vm add` after a crash forgot a tenant that discovery had given

**Found by.** A model tester.

**How it showed.** A hook ran `vm add` at each start of a discovered VM. The first kept `discovery.tenant`. After a crash, the second gave the empty tenant.

**Cause.** The agent remembered only a tenant that `--tenant` had named, and never the empty one.

**Fix.** It remembers whatever tenant `vm add` has left a VM with, unless that is a container, or the tenant is empty and was not named.

**Test.** `tests/bugs/agent/add_after_removal_forgets_discovered_tenant.py`
