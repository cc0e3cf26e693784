# Closing a splice's pipe hung the process

**Found by.** A model, as an independent tester of the fix in [closing under a call](../closing-under-a-call.md).

**How it showed.** A splice from an idle socket had waited for room in its pipe. The pipe's close, and every `socket` after it, hung.

**Cause.** `SPLICE_F_NONBLOCK` does not apply to a blocking socket, so the step slept within its turn.

**Fix.** The step is made only when the socket is readable, and the close waits with no lock.

**Test.** `tests/bugs/descriptors/closing_a_splices_pipe_hangs_process.py`.
