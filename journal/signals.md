# Signals inside the guest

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

## What it does not cover

A thread that has blocked SIGSEGV dies on a bad buffer, where the kernel would give EFAULT. Keeping SIGSEGV unblocked would
change the masks that correct programs see, and probing each buffer costs a system call. It is listed in
`docs/compatibility.md`, and a test records the difference.
