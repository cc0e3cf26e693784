# An exit woke its peers before it sent its FINs

**Found by.** A model, as a tester of one host at its limits.

**How it showed.** Under a fast deploy a stopping worker took 42 ms from its last turn to its end, against 11 ms on TCP, and the host lost twice as many calls.

**Cause.** `before_exit` announced each socket's seal by two bells, its peer's and its own. The peers then took the worker's core, which was a home, before any FIN had left.

**Fix.** An exit ends an empty ring as `close` does, with no bell, and steps out of its home first.

**What is left.** **The host loses as many calls as before.** [Most of the wait is elsewhere](../cold-starts.md#a-stopping-worker).

**Test.** `tests/bugs/sockets/exit_wakes_peers_before_its_fins.py`.
