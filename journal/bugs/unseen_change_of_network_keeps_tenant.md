# A container kept the tenant of a network that it had left

A model found it, while it fixed [a related bug](container_loses_its_chosen_tenant.md).

**How it showed.** A container moved to another tenant's network while the agent was away. Its new address was registered in the old tenant.

**Cause.** A new agent took only addresses from the files.

**Fix.** If the old addresses have gone, the VM ends and the files register it anew. Otherwise the files may as well be from a backup, so the VM gets a tenant of its own and the agent logs `tenant_in_doubt`.

**Test.** `tests/bugs/isolation/unseen_change_of_network_keeps_tenant.py`
