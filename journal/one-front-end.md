# One front end, at the `syscall` instruction

This supersedes the choice in [where-to-intercept.md](where-to-intercept.md), and the parts of [raw-front-end.md](raw-front-end.md) and
[signals.md](signals.md) that it names. Times are from a shared KVM guest on AMD EPYC with Linux 7.3, where a page fault costs 4 to 8 µs.
Instruction counts are single-stepped, and exact.

## The problem

Release 0.2.0 interposed libc's names in dynamic programs. That misses every call that does not go through those names: a plug-in loaded with
`RTLD_DEEPBIND` or `dlmopen`, a function found in libc's own handle, and libc's internal calls, such as `backtrace_symbols_fd` and glibc 2.39's
`pidfd_spawn`. Reads missed bytes, writes were reordered, and a write to a reused number went to the old peer. Each had been mended by one more hook.
The loader, which redirects instructions, passed the same trials with no such list. The library also needed glibc 2.34.

## When to rewrite

| Option | Verdict |
|---|---|
| At load, in every program | 0.6 ms and 50 dirty pages for every `cat`, even with saved lists |
| At the first ring | Threads are running by then. In a probe it killed 10 of 20 runs |
| **Just before the second thread or the first TCP socket** | The library exports only *triggers*, which redirect everything once and then jump straight on |

A trigger that is missed costs only the rings: an unseen socket is never offered, and a process that already has threads is never rewritten.

Four triggers were not foreseen:

- **In a signal handler.** The interrupted instruction may be one that moves. The plan was to put the trigger off, but nothing reliably tells that a
  handler is running. So the library looks up the stack for the kernel's record of a context, and points it at the instruction's new place.
- **In a vfork child.** It would rewrite its parent's code, and wrap only its own signal handlers. `vfork` and `fork` are exported to tell.
- **A program that has a dynamic linker and no libc**, such as a Go PIE. The library's four imports had to be weak.
- **An inherited connection.** See [the cost of a start](start-up-cost.md).

## Where the call is made

0.2.0's loader moved each `syscall` into its stub. A thread that is blocked there is in anonymous memory, so gdb shows no caller. That was bearable
for static programs, and not for all programs.

| Option | Verdict |
|---|---|
| Describe the stubs to each tool | gdb has an interface for generated code, perf another, and libgcc a third |
| Make every call in the library, which has unwind tables | `exit`, `sigreturn` and `vfork` cannot use a frame, so stubs still need a call of their own |
| **Leave the `syscall` where it is, and take the five bytes before it** | A call that is not the guest's is made by the program's own instruction. The others are made in the entry, whose unwind table names that instruction as its caller |

In glibc 2.36, 503 of 526 sites had room before them once a comparison could move together with its branch. One that lacked it was
`__lll_lock_wait`, where a deadlocked thread sits. Teaching the decoder `xor $0x80, %sil` made that 518, and gave glibc 2.17's two immovable sites
their room. The rest move into the stub as before: exit loops, `sched_getaffinity` and `__read_nocancel`. No file under `/usr/bin`, `/usr/sbin` or the
library folders has a site that cannot be moved.

A debugger takes the loader for the program. The loader now lists the real one where a dynamic linker would list a library, and `gdb -p` finds its symbols.

## The entry

| Added to libc's call | Direct `recv` | Direct `send` | Direct `epoll_wait` |
|---|---|---|---|
| First version: the stub's address in rcx, the thread in rbx, the word looked up twice | 50 | 54 | 60 |
| The `syscall`'s address in rcx, no saved register, one look for calls that only sockets take, no key check where a constant can be set again | 38 | 41 | 44 |
| With one jump for a trigger, and the check for a long write | 39 | 44 | 44 |

The aim was 30, and 8 for an unrelated call, which takes 14 for a futex and 19 for a file's `read`. The probe behind those aims had a table at a fixed
address, inlined its checks in each stub, and had no countdown of calls, no owed wake-ups and no signals to hold. Inlining would save about five, and
would put more states in generated code for a signal handler to undo. Beside a system call of 1,500 cycles or more we did not think it worth that.

The guest is built without vector registers, so the entry saves six general ones where the loader saved 14 and 16 vector ones. The copy routine saves
the two that it uses. A test reads the disassembly to keep it so.

## Children

0.2.0 classified `clone` in three places, which disagreed, and its loader copied the parent's stack aside around a vfork. Now the call is made in the
stub, between two separate visits to one classifier, so no frame lives across it. Signals that have handlers are blocked in between. `posix_spawn`'s
child, whose stack may be 5 KiB, runs the guest on its suspended parent's stack.

## Signals

The note that a direct call writes is also what holds signals, for slow calls too. So no handler and no cancellation ever runs inside the guest, and the
list of things to undo on cancellation is gone. Held signals are unblocked by one system call at a known address. A handler that starts there is shown the
program's own registers. That replaced a guess from the depth of the stack.

[Real-time signals](real-time-signals.md) supersedes the limits in this table. A held signal is queued again, which put a real-time one behind later ones: 2, 3, 1, in 200 of 200 tries.

| Option | Verdict |
|---|---|
| Drain the kernel's queue and refill it in order | A sender can add one in between, and the failing program sends in just that moment |
| Keep the kernel's whole signal frame, and run the handler on it later | Up to 11 KiB a thread, and two signals at once need a second mechanism |
| **Keep the details, queue a marked stand-in, and swap each arrival for the oldest kept** | 0 of 200. Six can be kept at once. If a handler jumps out and the program then takes the rest with `sigwait`, it sees the stand-in's value twice and misses one |

Every change of mask is now seen, `setcontext`'s included, so the two "witness" signals of signals.md are gone, with the last way to die of a bad buffer.

## Living with others

| Neighbour | What was tried | What is done |
|---|---|---|
| An inherited seccomp filter that kills ([superseded](inherited-filters.md)) | A process cannot read its filter. Treating every filter as deadly would take all containers off rings | A child tries each call with bad arguments. The build collects the calls from the source, after a list kept by hand fell behind twice in ten minutes |
| AppArmor and SELinux | Reading the policy: AppArmor need not tell a profile's pattern. Making the trial exec fail by a memory limit logs a crash | The loader executes the program under `ptrace`, reads its label before its first instruction, and kills it. Tested with AppArmor on Debian's kernel; SELinux takes the same path, untested |
| `MemoryDenyWriteExecute` | `mprotect` fails | Writes go through `/proc/self/mem` |
| AddressSanitizer | It refuses to start unless it is loaded first | The library exports its default options |
| Valgrind | Its tools are static, so they got the loader | Both ways in stay out |
| `MADV_DONTNEED` on code | | Pages with jumps are left out of the range |
| A breakpoint in libc | Searching the live code could put the listing out of step, and miss a site silently | The file is searched, and code that differs from it at a site means TCP |

A test was to look for missed calls with Syscall User Dispatch. That needs a handler in every thread, and kills one that blocks `SIGSYS`, as glibc does in
`pthread_create`. `tests/raw/missed_calls.cpp` uses `ptrace` instead, which sees every thread. Node, the JVM and CPython miss none.

## io_uring

Any io_uring used to keep the whole process on TCP, and libuv was refused its ring by a guess from the caller's address. The guest now reads the
submissions at `io_uring_enter`, and pins the sockets that they name. libuv submits `epoll_ctl`, which the guest must see, so the guest makes that call and
turns the submission into a no-op. One that fails is left for the kernel to fail in the same way. Debian's MariaDB has 99% of its bytes on rings.

## What a review found

- `dlopen` killed a thread with a 16 KiB stack, since the search for sites took 10 KiB of it. The search and the routing of an exec now run on a stack that is mapped for the call.
- Each `dlopen` and `dlclose` leaked a page of stubs if other memory took the library's addresses. Our own test reloaded it at the same place every time. Stubs are now
  reused once their jumps are gone.
- The direct path added its bytes to the mailbox's page while another thread replaced that page, and lost 20 of 20,000.

## Reference: how programs get in

These are the present rules in full. The manual has the common cases.

Nearwire *redirects* a program's system calls: in memory, it replaces the bytes before each `syscall` instruction that
matters with a jump. That needs no root and no recompiling. `nearwire run` chooses one of two ways in, for the program
and for each that it executes.

| Way in | For | When it redirects |
|---|---|---|
| The *library*, `libnearwire.so` in `LD_PRELOAD` | Dynamic programs, with musl or with glibc 2.17 or later | Before the first thread, TCP socket, epoll set, `posix_spawn`, `pidfd_spawn`, `system`, `popen` or `wordexp` |
| The *loader*, `nearwire-loader` | Go and static programs | Before the program starts |

A child whose environment lacks `LD_PRELOAD` runs outside Nearwire. A program under Nearwire sees a row of colons there in place of the library's name.
A dynamic linker ignores those, and Nearwire puts the library back at each `exec`, as an open descriptor that the next program closes. To see whether a program has it, look in `/proc/PID/maps`.

The library is left out for a child that could not load it: after a `chroot` or an uninstall, or if the child is unreadable, gains privileges or is not an x86-64 program.
So it is if the `exec` goes round libc before the first thread or socket, or has over 8,192 variables or under two free descriptors. A static program that does not
get the loader has no library to pass on, so its children stay on TCP too. `NEARWIRE_FRONT_END=raw` uses the loader for every program.
`NEARWIRE_FRONT_END=libc` never uses it, which lets a debugger start a Go or static program.

### What stays on TCP

A program runs unharmed on TCP if:

- it installs a seccomp filter, or [inherits one](inherited-filters.md#reference-inherited-filters) that may refuse a call that Nearwire needs, or kill for it;
- it has an `int $0x80`, or a `syscall` that is not [shown to be safe to redirect](safe-sites.md#reference-which-instructions-are-redirected);
- it [generates code](generated-code.md#reference-generated-code) that may have one;
- it forbids itself the time-stamp counter, by `PR_SET_TSC`;
- it has an instruction that sets the register by which Nearwire finds each thread: `wrfsbase` under the library, and
  `wrgsbase` under the loader;
- its main thread has ended, and others run on;
- it has a thread that the library did not see start, or has no `/proc`, or runs under Valgrind;
- its policy forbids memory that is both writable and executable, and it may not write to `/proc/self/mem`;
- it uses an io_uring in a way that Nearwire cannot follow. Otherwise only the sockets that it gives to io_uring stay on TCP.
  Those ways are `SQPOLL`, a registered or duplicated ring descriptor, a ring from another process, messages on Unix
  sockets or registered files, `madvise`, epoll changes behind other operations, and operations newer than Linux 6.1.
  Before Linux 5.16, so is a second io_uring.

A Go or static program also stays there if:

- it is setuid, unreadable or packed, or has file capabilities;
- it has an AppArmor profile or SELinux label of its own, or such a module is active and `ptrace` is forbidden;
- it is started by `fexecve`, with over 8,192 variables, or on a processor without FSGSBASE.

### Limits

These go round the library. The backstop catches their reads, writes, `splice`, `sendfile`, `execve`, `dup` and `close`, and without it they can miss bytes with no error:

- A `syscall` that a program writes into a known generator's memory or onto an executable stack, or writes by way of `/proc/PID/mem` after its first thread or socket.
- A jump straight to a `syscall` that is not [exposed](safe-sites.md#reference-which-instructions-are-redirected), by an address that the program has searched for or computed.
- A uprobe in the middle of a function, on the last few bytes before a `syscall`. It can also crash the program.

Other limits:

- A copy of redirected code, or an unforeseen jump into a room, crashes under the program's own seccomp filter, or while `SIGSEGV` is blocked. Constants that may hold a `syscall` crash if they first run with that blocked.
- A copy of a site that is not exposed can make the wrong call, if it lies within about 50 KiB of its original and was read before that place became writable or has had to borrow its neighbours' place.
- Where a `ret` comes straight after a `syscall`, the jump may end in the padding behind it. A copy without that padding goes astray, as does a copy of only part of a routine.
- Each exposed site takes a page of memory. A debugger cannot name the caller of a thread that is blocked in its `syscall`.
- Each thread's 128 KiB of extra address space counts against `ulimit -v`. It counts against `ulimit -l` only for an `mlockall` under a filter.
- If you give a static program the library in `LD_PRELOAD` yourself, it may pass that into a `chroot`, whose linker complains on standard error.
- systemd and a launcher that vouches for its own filter may name the library by its path. If you delete the file by hand in the instant of such a start, the linker complains too. So a program whose standard error is a socket gets no library in that way: put `nearwire run --` before it.
- The library is not marked for shadow stacks, so glibc turns them off.
- With glibc before 2.34, a program that defines `__asan_default_options` may need `ASAN_OPTIONS=verify_asan_link_order=0`.

Under the loader there are further differences:

- Other processes see the loader in `/proc/PID/exe`. So `start-stop-daemon --exec` does not match, and Delve needs the program's path.
- Once a program that is not root's has installed a seccomp filter, its `/proc/self/exe` leads to the path that it started from.
- If the filter forbids `rt_sigprocmask` or looks at its arguments, a path at a bad address raises `SIGSEGV` in place of `EFAULT`.
  If it does so for `getpid`, a child that is forked later finds the loader in its own `/proc/PID/exe`.
- The kernel does not refuse writes to the running program's file, so replace it by a rename.
- The GS register is taken. A program that sets it by `arch_prctl` moves to TCP.
- While a Go program keeps writing to rings, a goroutine can wait for a second thread until the first has written nothing for 0.25 ms, and for 1 ms at most.
  The program then has one more POSIX timer, whose `SIGURG` it does not see.

### Costs

The search for instructions slows a program's first start, so its results are saved: root's in `/var/cache/nearwire/sites`, and
other users' in `/tmp/nearwire-sites-UID`. They are checked before use, and may be deleted. For a read-only image, run
its program once as root while building it.

The search also reads all the constants that a linker has made executable. That is slow for files with hundreds of megabytes of them, such as LLVM's and CUDA's libraries.
