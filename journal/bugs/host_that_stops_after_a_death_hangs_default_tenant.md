# A host that stopped after a death left a default tenant hanging

A model found it, as an independent tester of [an earlier fix](twin_elsewhere_resets_peer_outside_hosts_subnets.md). No release gave that error, but the code before that fix did. A host of release 0.3.0 did the same.

**Cause.** The partner's agent waited for a reply that never came.

**Fix.** Two queries with no reply count as "cannot tell", so the address decides. That replaces a narrower rule for a host that fell silent.

**Test.** `tests/bugs/crashes/host_that_stops_after_a_death_hangs_default_tenant.py`
