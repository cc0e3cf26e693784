# An unseen `dup2` is noticed late

This bug showed only without the backstop, which [now hears of such a call](../backstop.md#hooks-for-dup-and-close). It is what [the fix for an unseen `close`](unseen_close_gives_next_file_ring_bytes.md) left.

**How it shows.** The program replaces a socket by a `syscall` in generated code, and then writes through libc. In a busy epoll loop, 213 writes in 145 ms went to the old peer.
No ordinary way to close a descriptor is unseen: see [the attempts](../breaking-the-fixes-for-readers-and-restores.md).

**Fix.** We first built [a comparison of the cookie in every call on rings](../alternatives/last-rows/README.md). The script then passed, where all five of its rounds had failed.

| Nanoseconds, in three runs | Without | With | Plain TCP |
|---|---|---|---|
| `write` | 1,923, 50, 60 | 331, 331, 380 | 5,600 to 7,700 |
| `read` | 50, 50, 60 | 371, 400, 441 | 670 to 800 |

We did not look into the 1,923. The product makes that comparison only in a process that has a generator's code, such as the JVM or Node,
[with the backstop or without](close_behind_unseen_mask_is_missed.md). Such a socket's upkeep is always due, so other processes' calls have no further instruction.
A comparison every 4 ms would not do, since a program writes at once.

**Test.** `tests/bugs/descriptors/unseen_dup2_is_noticed_late.py`
