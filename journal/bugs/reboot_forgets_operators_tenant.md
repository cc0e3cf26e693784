# A reboot forgot the operator's tenants

**Found by.** A model, as what was left of [an earlier fix](tenant_ends_with_namespace.md).

**How it showed.** A container, a namespace or the host had its tenant only from `vm add --tenant`. After a reboot it was silently in the common tenant.

**Cause.** The grants were only in `/run`, and a `state.json` of an earlier boot was ignored whole.

**Fix.** The machine's agent copies its grants to `/var/lib/nearwire/tenants.json`, and syncs that. An agent with an empty store reads the copy, or else the grants in its `state.json`.
A grant names the tenant that its container would have had, which is new at each boot, so it is translated. A service's registration of the host heeds a grant too.
A damaged copy puts every tenant in doubt, so the agent does not start and nothing shares memory.

**What is left.** No command waits for the sync, so a power cut just after `vm add` can lose that one grant. Another state folder that is itself in memory has no copy, since two such agents may have the same path.

**Test.** `tests/bugs/isolation/reboot_forgets_operators_tenant.py`
