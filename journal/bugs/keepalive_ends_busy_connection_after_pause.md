# Keepalive ended a busy connection

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** A pause of a second ended a busy connection with `ETIMEDOUT`, some seconds later, if it had keepalive
and `TCP_USER_TIMEOUT`.

**Cause.** The kernel hears nothing of ring traffic, so it probed, and one lost probe was enough.

**Fix.** The guest puts the keepalive timer back while the peer shows that it lives. See ../upkeep.md.

**Test.** `tests/bugs/sockets/keepalive_ends_busy_connection_after_pause.py`.
