# A filter hid a reset from a long write

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** A long write was under way as a filter went in, and the peer then reset the connection. The next read gave a clean end of file.

**Cause.** A later step of the write took the error from the kernel, and held it for a call that the guest no longer saw.

**Fix.** A write [looks for a hang-up](hand_back_cuts_blocking_write_short.md) before each later step, and so leaves the error in the kernel. With that
look taken out, the script failed 3 times in 3. A reset between the look and the step has [its own entry](sandbox_hides_reset_taken_by_a_step.md).

**Test.** `tests/bugs/sandboxes/sandbox_hides_reset_from_writer.py`
