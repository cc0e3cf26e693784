# A wait with a timeout of 0 missed a byte that was being handed back

**Found by.** A model, as an independent tester of [another fix](fork_beside_wait_loses_read_edge.md).

**How it showed.** With both threads stepped by ptrace, `poll` and `select` reported no unread byte beside a `posix_spawn`, in 3 of 521 rounds.

**Cause.** The wait asked the kernel before the hand-back ended, and looked for saved bytes after it.

**Fix.** A hand-back is counted as [a move of unread bytes](zero_wait_misses_unread_byte.md). `poll` and `select` look again after any move, even if other descriptors are ready.

**Cost.** It is in [that entry](zero_wait_misses_unread_byte.md).

**Test.** `tests/bugs/hand_back/zero_wait_beside_hand_back_misses_byte.py` stops the waiting thread between the two steps. Before the fix, `poll` and `select` missed the byte in every run.
Its case with epoll passed then too.
