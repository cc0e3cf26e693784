# A long send took a reset, and another thread read an end of file

A model, working as an independent tester of release 0.4.0, found it.

**How it showed.** One thread made a long `send`, and another read the answer. The peer sent half an answer and reset the
connection. The `send` returned a count, and the reader got a clean end of file.

**Cause.** The `send` goes on over TCP after its ring part, and that step can take the kernel's error. The guest holds the
error again a moment later. A mark covered that moment for other processes, but a process does not see its own marks.

**Fix.** Each socket counts the steps that may take its error, which include the later steps of a read. A read that gets 0
from a closed socket waits until there is none, and then finds the held error. No step sleeps on a closed socket, so the wait
is short.

**Test.** `tests/bugs/sockets/writers_step_turns_reset_into_eof.py`.
