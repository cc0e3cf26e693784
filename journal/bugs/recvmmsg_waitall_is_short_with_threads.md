# recvmmsg with MSG_WAITALL gave short messages

**Found by.** A model, as an independent tester of the fix in [closing under a call](../closing-under-a-call.md).

**How it showed.** In a process with a second thread, only the first message was sure to be filled.

**Cause.** Later messages had become steps that do not block, and went on only if the call had waited.

**Fix.** Such a message counts as waiting. A pinned socket makes the program's own call.

**Test.** `tests/bugs/sockets/recvmmsg_waitall_is_short_with_threads.py`.
