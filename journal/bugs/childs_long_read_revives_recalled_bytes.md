# A child's long read brought its parent's recalled bytes back

**Found by.** A model, as tester of [the fix that caused it](../keeping-recalled-bytes.md), within a quarter of an hour. It was in no release.

**How it showed.** A server forked with unread ring bytes, and its child read over 2 GiB. The parent's close then sent a reset. After a reset from the peer, the parent read the old bytes a second time.

**Cause.** The idle parent still had its frozen ring, and compared the kernel's count with the recall's end in 32 bits. That is enough for a process's own reads, since it looks after each, but not for another holder's.

**Fix.** The reader notes the kernel's whole count of 64 bits when it opens its ring.

**Options that failed.** To believe only a difference that is within the ring's size would still be wrong once in every 4 GiB.

**Test.** `tests/bugs/fork_and_exec/childs_long_read_revives_recalled_bytes.py`.
