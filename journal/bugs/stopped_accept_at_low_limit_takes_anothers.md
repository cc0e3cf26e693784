# A stopped accept at a low limit took another listener's connection

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** As [with any listener](stopped_accept_takes_next_listeners_connection.md), under a limit of 64 descriptors.

**Cause.** There was no room for a copy of the listener.

**Fix.** As for [a locked listener](stopped_accept_on_locked_listener_takes_anothers.md).

**Test.** `tests/bugs/descriptors/stopped_accept_at_low_limit_takes_anothers.py`.
