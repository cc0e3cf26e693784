# A filter hid a reset from a long write

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** A long write was under way as a filter went in, and the peer then reset the connection. The next read gave a clean end of file.

**Cause.** A later step of the write took the error from the kernel, and held it for a call that the guest no longer saw.

**Fix.** The script stopped failing after other changes to long writes, and we did not trace which. Under a filter for all threads,
[the rest of the write](../standing-aside.md) reports an error that it takes. A write that stays in the guest may still be able to hide one.

**Test.** `tests/bugs/threads/sandbox_hides_reset_from_writer.py`
