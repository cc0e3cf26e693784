# Idle connections kept their rings for any time after a stop

A model found it before release, by reading how [rings end after SIGTERM](../restart-signal.md).

**How it showed.** With `restart_seconds = 1`, a word written 3 s after the stop still went into a ring. The reader then executed `cat` outside Nearwire, which got a reset.

**Cause.** Each program counted from its first upkeep after the stop, and an idle one has none. So an hour after an uninstall, it could begin a minute on rings with no agent.

**Fix.** The agent writes the time-stamp counter into each mailbox as it stops, and the time counts from that. The call that finds the time over uses no ring.

**Test.** `tests/bugs/agent/idle_rings_outlive_a_stop.py`.
