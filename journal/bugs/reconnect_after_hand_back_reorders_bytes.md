# A socket that was connected anew after a hand-back reordered bytes

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** After `connect` with `AF_UNSPEC` and a new `connect`, ring bytes overtook bytes in the kernel's queue.

**Cause.** A hand-back leaves corrections to the kernel's byte counts in the socket's inode. A disconnect zeroes the counts and left the corrections.

**Fix.** A socket that has such corrections when it is disconnected stays on TCP.

**Test.** `tests/bugs/hand_back/reconnect_after_hand_back_reorders_bytes.py`.
