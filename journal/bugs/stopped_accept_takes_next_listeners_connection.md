# A stopped accept took the next listener's connection

**Found by.** A model, which read it in the code.

**How it showed.** A blocking `accept` was stopped after it woke. Its listener was closed, and it took a connection of the listener that got
the number.

**Cause.** The guest waits in `poll` first, so that it hears the agent.

**Fix.** In a process with several threads, the call is then made on a private copy. A listener that the program has locked gets no copy,
nor does one in a process with no descriptor to spare. We first used a turn, in which [the call could sleep](accept_sleeps_in_turn.md).

**Test.** `tests/bugs/threads/stopped_accept_takes_next_listeners_connection.py`, and `StoppedAccept.TakesNothingFromTheNextListener`.
