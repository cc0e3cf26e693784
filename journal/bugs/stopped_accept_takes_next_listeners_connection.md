# A stopped accept took the next listener's connection

**Found by.** A model, which read it in the code.

**How it showed.** A blocking `accept` was stopped after it woke. Its listener was closed, and it took a connection of the listener that got
the number.

**Cause.** The guest waits in `poll` first, so that it hears the agent.

**Fix.** The call is then made within a turn. Another process can take the connection of a shared listener first, and the call would sleep
in that turn, so there it uses a private copy. A shared listener that the program has locked gets no copy, nor does one in a process with no
descriptor to spare.

**Test.** `tests/bugs/threads/stopped_accept_takes_next_listeners_connection.py`, and `StoppedAccept.TakesNothingFromTheNextListener`.
