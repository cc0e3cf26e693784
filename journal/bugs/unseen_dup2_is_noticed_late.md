# An unseen `dup2` is noticed late

This bug is open only without the backstop, which [now hears of such a call](../backstop.md#hooks-for-dup-and-close). It is what [the fix for an unseen `close`](unseen_close_gives_next_file_ring_bytes.md) left.

**How it shows.** The program replaces a socket by a `syscall` in generated code, and then writes through libc. In a busy epoll loop, 213 writes in 145 ms went to the old peer.
No ordinary way to close a descriptor is unseen: see [the attempts](../breaking-the-fixes-for-readers-and-restores.md).

**Attempt.** We built [a comparison of the cookie in every call on rings](../alternatives/last-rows/README.md). The script then passed, where all five of its rounds had failed.

| Nanoseconds, in three runs | Without | With | Plain TCP |
|---|---|---|---|
| `write` | 1,923, 50, 60 | 331, 331, 380 | 5,600 to 7,700 |
| `read` | 50, 50, 60 | 371, 400, 441 | 670 to 800 |

We did not look into the 1,923. The cure is not in the product, because it makes each call on rings six to eight times as dear, for a fault that no ordinary program is known to have.

| Other option | Why not |
|---|---|
| Compare the cookie in every upkeep, in an epoll loop too | Not built. With many connections that is a system call for each request, and the first 4 ms stay |
| The same, only in a process that has generated code | Not built. A program that does this writes at once, so the first 4 ms are what matters |
| Compare it in every call, only in such a process | Not built. The JVM and Node would pay the price above on every call |

**Test.** `tests/bugs/descriptors/unseen_dup2_is_noticed_late.py`, which is expected to fail.
