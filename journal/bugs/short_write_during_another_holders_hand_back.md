# A blocking write returned early during another holder's hand-back

**Found by.** A model, while it ran the project's tests on changes made since 0.3.0.

**How it showed.** `Exec.WhileAnotherThreadIsBlockedWriting` hung about once in fifty runs. A thread's blocking write of 1 MiB had returned
263,680, while a child's `exec` had the socket handed back.

**Cause.** A long write asks `poll` whether the connection has ended before it goes on, so as to leave the error to the next call. That
question did not go through the gate, and a socket looks closed while it is rebuilt.

**Fix.** It goes through the gate.

**Test.** `Exec.WhileAnotherThreadIsBlockedWriting` in `tests/differential/cases/processes.cpp`, repeated.
