# A distant unseen copy skipped ring bytes

**Found by.** A model, as a case of [an unseen `dup`](unseen_dup_outlives_ring_bytes.md), which has the cause. The search for copies does not reach this one's number.

**Fix.** In a process with a generator's code, the guest disconnects a socket whose last known descriptor is closed or replaced on unread bytes. The close would have reset the connection anyway, so only an unknown holder can tell.
The copy gets `ECONNRESET` where TCP would have given it the bytes.

**Test.** `tests/bugs/descriptors/distant_unseen_copy_skips_no_byte.py`
