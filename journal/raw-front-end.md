# The raw front end

Partly superseded by [one-front-end.md](one-front-end.md). The search for instructions and the loader are as described here. The stubs, the
stacks, the empty library and the audit are not.

[where-to-intercept.md](where-to-intercept.md) says why Go and static programs have their `syscall`
instructions redirected. This file is about how. The machine was shared and busy, so the times are rough.

## Getting into the process

A loader is executed in the program's place, and maps it as the kernel would. The other way is to let the
kernel execute the program and inject the guest with ptrace, which keeps `/proc/PID/exe` true. It was not
built: it needs a helper process at every exec, vfork children included, and fails under a debugger and
wherever ptrace is forbidden.

The first plan for cgo programs was to patch them from the preloaded library. That does not work for a PIE
built without cgo, which has a dynamic linker, but whose threads are Go's own and have no libc thread storage.
So the loader takes dynamic Go programs too, and redirects the linker and each library that it maps. The
linker is given an empty library in place of `libnearwire.so`, which leaves the environment as it was.

## Finding the instructions

The plan was to take function boundaries from Go's `pclntab` and from `.eh_frame`, and to decode with Zydis.
Stripped musl programs have neither table. And Debian ships Zydis only as a shared library that imports from
libc, which the loader lacks and `libnearwire.so` should not add to every process.

What is used instead needs no table. A vector scan finds the bytes `0F 05`. Decoding starts at 15 consecutive
addresses a few hundred bytes earlier, one of which must be a true boundary, and goes on until all 15 agree.
The decoder knows only lengths, branches and simple moves, and the tests compare it with Zydis on four real
files and two million random offsets.

Against a linear sweep with Zydis over 2,975 programs and libraries, the two agreed on 5,743 instructions. The
search found none that the sweep did not. The sweep found five more, all inside tables of constants that
OpenSSL keeps among its code, so patching by a linear sweep would have corrupted them. The search rejects
them because the bytes before decode to instructions that compilers do not emit.

Three wrong assumptions showed up in that survey:

| Assumed | Found | Now |
|---|---|---|
| An executable segment holds only code | `llvm-exegesis` had 71 false sites, and libLLVM 5, in constants | Only executable sections are searched |
| Padding is `nop` or `int3` | Free Pascal pads with zeros, and an odd number put the listing out of step | Zeros after a return or jump are skipped |
| A call's number is set just before it | libgomp sets it outside a loop at 27 of 38 sites | Such a site is redirected anyway; the libc front end knows a few runtimes by name |

## Making room

`syscall` has two bytes and a jump has five, so neighbours move with it, and no branch may land among them.
Short branches come from the listing. Long ones come from a second scan of the whole code for anything that
looks like one. Forbidding `push` and `pop` as neighbours seemed harmless, and left Go's vfork wrapper with no
room. With that undone, none of 3,002 files had an instruction that could not be moved.

The targets of jump tables cannot be seen. So the neighbours are taken from before the call where possible,
since those set it up, and the rest of the room is filled with `int3`. This, and code made at run time, are
where the check is short of certain.

## Stacks and signals

Go's threads switch to a stack of the front end's, found through GS. C threads stay on their own, since
handlers that run at the end of a call may `longjmp` or scan the stack.

The first version ran handlers wherever the signal had found the thread. `tests/raw/transparency.c` showed what
that breaks. With glibc, a cancelled thread's clean-up handlers did not run, because the unwinder has no tables
for the loader. With musl, the thread was never cancelled, because its handler looks for an address inside
musl's own wrapper. Now the signal's context is rewritten to the start of the redirected instructions, and a
key in r11 lets the stub tell a resumption from a new call.

That left the way in and out of the guest, which seemed too short to matter. Cancelling a thread that calls
`poll` in a loop lost its clean-up handler 53 times in 20,000. So the handler now undoes the way in, or finishes
the way out, from any instruction, and 40,000 cancellations lost none.

The differential suite, built static, found two faults that the tests here had missed:

- When two held signals were unblocked together, the second one's context was rewritten too, which threw away
  the first one's frame and lost that signal.
- All signals were blocked around vfork, as they are around a thread's creation. The kernel queues a blocked
  SIGCHLD even if it is ignored, so a child's exit cut short a blocking write in another thread, in 6 of
  about 20 runs. vfork now leaves the mask alone, and 48 runs of 48 passed.

Go 1.26 passed every check of behaviour and put no byte on a ring. Since 1.24 its listeners are MPTCP, and a
plain TCP socket accepted from one reports `SO_RCVLOWAT` as 0, which the guest took for an unusual option. Only
the assertion that rings carried the bytes showed it.

## Start-up

Decoding around each site twice, once to find it and once to plan it, took 4.6 ms for libc; planning in the
same pass takes 2.8. Making the whole segment writable and back cost a fifth of the loader's time on Caddy, so
only the span between the first and last site changes now. The scan for long jumps came next: a 49 MB Go program
has 206,000 things that look like one, and only 13,000 lead further than 64 KiB. Looking for the rest only near
a site took the whole search from 9.9 to 7.3 ms. No cache of results is kept: it would need a place that every
user can trust.

That left a 57 MB program 22 ms slower to start on a slow machine, against a goal of 20.

| Change | Before | After |
|---|---|---|
| One pass for calls and far jumps, marking only the landings near a call. Caddy's search, best of 31 | 7.2 ms | 2.9 ms |
| Prefetching 2 KiB ahead, which had made no difference with two passes | 2.9 ms | 2.4 ms |
| Mapping the pages with one call first. Not kept | 2.4 ms | 2.8 ms |
| A small `bin/nearwire` that needs only libc. Added to `true`, median of 100 | 5.9 ms | 0.7 ms |

The single pass costs a library that has no calls about 15% more. We tried to do without the second program, and
after the search alone Caddy still started 19 ms later. No one library was to blame for the command's time: the C++
ones took 3 ms, libnftables 1.2, and the rest under 1 each.

## What running other programs found

Go's tests of `os`, `os/exec`, `os/signal`, `syscall`, `internal/poll`, `crypto/tls`, `net/rpc` and
`net/http/httputil`, and of `net` under the race detector, gave the same results with both Go releases. Those of
`runtime/pprof` did not: the stubs lay before the program in `/proc/self/maps`, and its code was split in three.
The stubs now go above it. The pieces had not merged again because a writable private mapping is marked as
accounted, which `MAP_NORESERVE` prevents.

A program linked dynamically with musl did not start at all, since musl's linker treats a preloaded library that it
cannot link as fatal. The loader already gives a linker an empty library instead, so such programs now go there.

## Go's own net tests

The test first asked for half of the `net` suite's bytes on rings, and was then cut down to 100 kB. Running each of
Go's tests alone showed that the first demand could not be met. `TestSplice` writes 2,150 MB of the 2,155, between
the test and children whose environment it has cleared, and four others write 5 to 9 MB that nobody reads. Without
those five, all but 33 bytes use rings. So they are compared and not counted, and the rest must have 90%.
`TestLinuxSendfile` wants to see the kernel's `sendfile` in `strace`. It failed only because `NEARWIRE_EAGER` put its
one small reply on a ring, so it runs with the default settings.
