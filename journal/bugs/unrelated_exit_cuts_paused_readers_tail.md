# An unrelated exit cut a paused reader's last bytes

A model found it, as an independent tester of [an earlier fix](twin_elsewhere_resets_peer_outside_hosts_subnets.md). No release had it.

**Cause.** Any death on that host had a claimed socket asked again, and the silence of its own pause then counted against it.

**Fix.** A claimed socket is reset only after 1.1 s of its own silence, while its VM has a carrier.

**Test.** `tests/bugs/crashes/unrelated_exit_cuts_paused_readers_tail.py`
