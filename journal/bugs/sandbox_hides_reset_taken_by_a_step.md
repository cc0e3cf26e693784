# A filter hid a reset that a call's step had taken

**Found by.** A model, while tracing [the related fault](sandbox_hides_reset_from_writer.md).

**How it showed.** A `recvmmsg` or a long write was under way as a filter went in, and the peer then reset the connection. The call gave its count,
and the next read a clean end of file. For `recvmmsg` that happened every time. None of 99 writes met it by chance, and 3 of 3 did with each step held up.

**Cause.** A later step took the error from the kernel, and held it for a call that the guest no longer saw.

**Fix.** Once the guest has stopped following descriptors, a call that is still inside gives a held error in place of its count. Nothing can put
an error back in the kernel's socket without the agent, which the process has left by then.

**Test.** `tests/bugs/sandboxes/sandbox_hides_reset_taken_by_a_step.py`
