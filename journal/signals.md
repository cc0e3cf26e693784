# Signals inside the guest

Partly superseded by [one-front-end.md](one-front-end.md). Signals are still held, but by the note, and the witnesses and the hooks on jumps are gone.

## The problem

The kernel runs a handler only between system calls, or as one ends. The guest runs in user space, where a signal can come
at any instruction. Earlier systems are known for three results of that: a handler's `write` deadlocks on the lock that its
own thread holds, EINTR is lost between spinning and sleeping, and SA_RESTART is ignored. A handler may also jump out and
never return. And a bad buffer must give EFAULT, not a crash.

## Options

These were weighed by argument. `tests/differential` holds the result to the kernel's behaviour.

| Option | Verdict |
|---|---|
| Block signals around each call | Two system calls, 0.4 µs, which is a whole round trip on rings |
| Let handlers in; on re-entry, seal and use the kernel | Right for a write. But a nested read would need the ring position that the interrupted read is half-way through changing, and a jump out leaves a lock held |
| Count signals in a wrapper, and check while spinning | Gives EINTR, and nothing else |
| **Hold signals in a wrapper** | Two plain stores a call. Costs four system calls, but only when a signal does come |

Each handler is installed behind the guest's own. Inside the guest, that one blocks the signal, queues it again for the
same thread, and returns. The guest unwinds completely and unblocks it, so the kernel delivers it, on the right stack and with
the right mask, to a thread that holds nothing. Then the call restarts or gives EINTR. A sleep goes through one stub, whose
address the wrapper knows, so a signal just before the `syscall` instruction is not slept through; musl's cancellation points
work the same way.

The same wrapper turns a fault in the copy routine into a result.

## Threads that block SIGSEGV

The kernel kills a thread that faults with the signal blocked, so release 0.1.0 died there on a bad buffer. Many servers' worker
threads block every signal, so the cure had to cost them nothing.

| Option | Verdict |
|---|---|
| Probe each buffer with a system call, and remember the good pages | Not built. `free` unmaps memory where the guest cannot see |
| Unblock around each call | Exact. A 64 B write and read take 946 to 1,108 ns |
| Keep it unblocked, and keep a pretended mask for good | Not built. `siglongjmp` and `setcontext` change the mask unseen, and a stale pretence would kill a program that handles its own faults |
| **Keep it unblocked until something could tell** | 86 to 142 ns, against 87 to 119 ns with nothing blocked |

The figures are from three runs with both ends in one thread, each the best of 15 rounds of 50,000, on a busy machine.

The guest gives the mask back before `sigprocmask`, a new thread, a child, an exec or a handler, and unblocks again at its next
call. The unseen jumps are caught by witnesses: it keeps the signals open only in a thread that also blocks SIGILL and SIGFPE, and
believes its pretence only while those two are still blocked. A thread that blocks SIGSEGV alone, or is in a handler that does,
gets the exact and slow way.

That left a jump *to* a mask that blocks SIGSEGV, after which a bad buffer still killed. The library now hooks the jumps, and the
calls that save a mask for one. Those that save are hooked in assembly, since a frame of the hook's own would be gone by the second
return. A thread that blocks every signal pays three system calls for a `swapcontext` between two socket calls; any other pays none. The
raw front end always saw these jumps, as system calls. Writing the case for the whole kind showed that `sigblock`, `sigsetmask`,
`sighold`, `sigrelse` and `sigset` change the mask inside libc too.

What is left is the end of a context that has a `uc_link`. libc jumps there from code of its own on the context's stack, and only
overwriting that return address would show it.
