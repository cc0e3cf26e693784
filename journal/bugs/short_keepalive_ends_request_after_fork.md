# A short keepalive ended a request to a paused peer after a fork

**Found by.** A model tester. This is the part of [that bug](keepalive_ends_request_after_fork_in_pause.md) which the tester's own client met.

**How it showed.** A client with keepalive sent a request to a paused VM, forked, and got `ETIMEDOUT`. Plain TCP outlasts the pause.

**Cause.** The fork took the socket out of its slot with nothing in flight.

**Fix.** A fork first resends the last byte of a socket that has keepalive and unread bytes in its peer's ring. It does so if those bytes are a second old, or if the probes would give up within two minutes.
Redis's and Go's defaults are longer, so their forks make no prompt reader copy its bytes.

**Test.** `tests/bugs/sockets/short_keepalive_ends_request_after_fork.py`
