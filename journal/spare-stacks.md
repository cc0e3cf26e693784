# A spare stack for every thread

## The problem

The guest ran on the program's stack, and took up to 16 KiB where `syscall` takes none. Go's threads had spare stacks, a search or an exec
mapped one for the moment, and `posix_spawn`'s child borrowed its parent's. The loan outlived a fork, and a coroutine with a small stack was
overrun.

## The change

Each thread's record has 128 KiB, which the slow path and every wait use. The temporary stack and the loan are gone.

Short reads and writes stay on the program's stack, except in Go. `perf` copies one stack with each sample, so on another it would lose the
caller of most samples in the guest. A test runs them in a coroutine of 2 KiB.

A wait goes back to the program's stack for its `syscall`, and the program's callee-saved registers are left there. Handlers and leak checkers
need both.

Moving between stacks brought three faults of its own: [locked memory](bugs/spare_stacks_use_up_locked_memory.md), [an alternate stack that the
kernel took for free](bugs/second_signal_overwrites_alternate_stack.md), and [handlers after a filter](standing-aside.md).

## What it costs

128 KiB of address space for each thread, of which it touches a few pages. So a program under `ulimit -v` gets fewer threads. `perf
--call-graph dwarf` does not find the callers of waits and slow calls; frame pointers and debuggers do.
