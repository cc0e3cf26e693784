# Exits nearby delayed the error behind a published port

A model found it, as an independent tester of [an earlier fix](twin_elsewhere_resets_peer_outside_hosts_subnets.md). No release had it. The error came after 4.4 s.

**Cause.** Each death on that host put off the moment from which a socket could be reset.

**Fix.** Once a socket has been claimed, only its own silence counts.

**Test.** `tests/bugs/crashes/exits_nearby_delay_crash_error.py`
