# An accept slept within its listener's turn

**Found by.** A model, as an independent tester of the fix in [closing under a call](../closing-under-a-call.md).

**How it showed.** A server passed its listener on, and both went on accepting. `fcntl` on it then hung until the next connection.

**Cause.** The call was made within a turn unless the listener was known to be shared, and passing it left no sign of that.

**Fix.** Every such `accept` uses a private copy, and none a turn.

**Test.** `tests/bugs/descriptors/accept_sleeps_in_turn.py`.
