# An unseen `dup` outlives the ring's bytes

This bug showed only without the backstop, which [now hears of such a call](../backstop.md#hooks-for-dup-and-close).

**Found by.** A model.

**Cause.** The guest counts a socket's descriptors, and drops its unread bytes with the last that it knows. It sets the kernel's socket to reset on close, but the copy keeps that open.

**Attempts.** We built [two cures](../alternatives/last-rows/README.md). Each looks through `/proc/thread-self/fd` for the socket's cookie before the last known `close`, and follows the copy that it finds.

| When it searches | Result | Cost |
|---|---|---|
| If bytes are unread | The script passed | Such a `close` took 199, 200 and 461 µs, against 84 to 152. Beside 1,000 open files it took 1.6, 1.6 and 3.0 ms, against 0.1 to 0.2 |
| If [the backstop](../backstop.md) says that the socket has another reference | A like case on Debian's 6.1 got all its 1,000 bytes in 4 runs of 4, and none without the cure | The question takes 1,192 instructions at each last `close` on rings. The socket that it is asked on takes about 11,000 more, by the backstop's table. We did not time the whole `close` |

**Why neither went into the product as it was.** The first makes a server that drops its clients pay for all its files each time. By the code, it also misses bytes that arrive between its look and the seal.
The second is cheap, but `close` is only one way to lose the original. With a `dup2` onto it, the copy got a clean end of file in 3 runs of 4, and we do not know why the other passed.
With an `exec` that closes it, that happened in 3 of 3. Each of those needs a search of its own, and no search can run where `/proc` is missing or the `close` is unseen too.
So it would narrow the fault and not end it.

**Fix.** Only a process with a generator's code searches, before it closes or replaces its last known descriptor on unread bytes. It asks the 1,024 lowest numbers that the guest does not follow, so the cost has a bound and it needs no `/proc`.
A copy that it finds gets every byte. If it finds none, it [disconnects the socket](distant_unseen_copy_skips_no_byte.md).

A read of the copy while the original is open, or after an `exec` that closes that, still goes round the guest. Only the backstop can see those.

**Test.** `tests/bugs/descriptors/unseen_dup_outlives_ring_bytes.py`
