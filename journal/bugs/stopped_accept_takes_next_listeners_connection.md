# A stopped accept took the next listener's connection

**Found by.** A model, which read it in the code.

**How it showed.** A blocking `accept` was stopped after it woke. Its listener was closed, and it took a connection of the listener that got
the number.

**Cause.** The guest waits in `poll` first, so that it hears the agent.

**Fix.** In a process with several threads, the call is then made on a private copy. [A locked listener](stopped_accept_on_locked_listener_takes_anothers.md)
needs another way. We first used a turn, in which [the call could sleep](accept_sleeps_in_turn.md).

**Test.** `tests/bugs/descriptors/stopped_accept_takes_next_listeners_connection.py`, and `StoppedAccept.TakesNothingFromTheNextListener`.
