# A stopped accept on a locked listener took another's connection

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** As [with any listener](stopped_accept_takes_next_listeners_connection.md), if the program had locked it.

**Cause.** Closing a copy would drop the lock, so the call was made on the program's number with nothing to keep that.

**Fix.** The thread notes the number that it accepts on. A close or `dup2` of that number [dislodges
it](../closing-under-a-call.md#accept), and waits until it has left.

**Test.** `tests/bugs/descriptors/stopped_accept_on_locked_listener_takes_anothers.py`.
