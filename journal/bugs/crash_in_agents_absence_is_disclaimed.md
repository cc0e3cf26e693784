# A new agent disclaimed a dead container's connections

A model found it, as an independent tester of [an earlier fix](twin_elsewhere_resets_peer_outside_hosts_subnets.md). No release had it.

**Cause.** It announced a death that it had found, and was asked about the connections before it had restored that container and listed them. Its denial was final.

**Fix.** It answers only once all are restored.

**Test.** `tests/bugs/crashes/crash_in_agents_absence_is_disclaimed.py`
