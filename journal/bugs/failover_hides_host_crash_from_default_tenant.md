# A failover hid a host's crash from a default tenant

A model found it, as an independent tester of [an earlier fix](twin_elsewhere_resets_peer_outside_hosts_subnets.md). No release had it. It also hid a host's quick reboot.

**Cause.** Every death had to be claimed by its host, also one that was only presumed from that host's silence or reboot.

**Fix.** Such a death counts by the address, as the silence itself does.

**Test.** `tests/bugs/crashes/failover_hides_host_crash_from_default_tenant.py`
