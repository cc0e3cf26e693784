# A stopped holder hides the bytes that it shares

This was fixed by [the recall](../recall.md), and the rest of this entry is older. Two holders share no bytes but the kernel's.

**Found by.** A model, while writing the manual of an earlier release. Another wrote the script.

**How it showed.** A child was stopped in a read of ring bytes that it shared with its parent, whose read then gave `EAGAIN`.

**Cause.** The child has the turn for those bytes. The kernel stops no process that holds a socket's lock.

**Fix.** None, and the bug is open. Copying first and then claiming would shorten the turn, but marks have no compare-and-swap, so a
claim needs a turn too.

**Test.** `tests/bugs/passing/stopped_holder_hides_shared_bytes.py`.
