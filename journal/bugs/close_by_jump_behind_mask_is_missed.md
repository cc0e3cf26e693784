# A close by a jump into libc is missed behind a mask

This bug is open. It is what remains of [a wider bug](close_behind_unseen_mask_is_missed.md).

**Found by.** A model, by reading its own fix. Another wrote the script.

**How it shows.** A program calls the `syscall` inside libc's `getppid`, first to block every signal and then for a `dup2` onto a socket on rings. Under the backstop, five of ten writes that followed went to the old peer.
It also shows if the mask is set by libc's `syscall` function. One that `sigprocmask` sets does not show it, since libc never lets a program block signal 33.

**Cause.** The backstop tells of an unseen close by a signal, and a process with no generator otherwise asks the kernel only every 4 ms.

**Attempt.** We built the product with the question that a generator's process asks at each use of a ring, for every process. A script with such a `dup2` then passed.
But `instructions.calls` failed, since each call on rings then makes a system call. That [makes it six times as slow](unseen_dup2_is_noticed_late.md), so it is not in the product.

We then [built a net](../safe-patches-or-a-net.md) of Syscall User Dispatch, and the script passed. But to catch a `syscall` of libc's, the net must move all of those into stubs.
Then gdb and perf find no blocked call's caller, and our test of signals and cancellation hung with glibc 2.41. So that is not in the product either.

These were only reasoned about.

| Cure | Why not |
|---|---|
| Ask only once a thread is seen to block both signals | The mask can be set by a borrowed call too. Go and libc block every signal around each new thread, so nearly every process would pay |
| The hook leaves the signal pending | It helps only the closing thread. `sigwait` would take it, and it would kill the next program after an `execve` |
| The hook writes a flag in the process's memory | The kernel refuses that helper under lockdown |

**Test.** `tests/bugs/descriptors/close_by_jump_behind_mask_is_missed.py`
