# Parting memory at a migration

## The problem

Namespaces on one machine would go on sharing a channel after a "migration", and a protocol that leaned on that would
pass every test and lose bytes under a real hypervisor. So the lab must give the moving VM copies, from outside and
with no help from the guest library, which is the thing under test. Linux has no call that changes another process's
mappings: the process has to call `mmap` itself, under ptrace. The goal was under 50 ms at 600 connections, for any
process: stopped, sandboxed, unprivileged, forking, or with a full descriptor table.

## What was built

Freeze the cgroup, copy each channel once, seize and interrupt every thread, thaw, replace the mappings, freeze, let
go. The tracer is a thread, and its exit detaches everything, including a vfork parent that never stops and so could
not be detached by request.

One thread of each process is borrowed for three calls: map scratch memory, `clone`, unmap. The new thread calls
`close_range(0, ~0, CLOSE_RANGE_UNSHARE)`, which gives it an empty descriptor table of its own. It then runs a list of
calls with no ptrace stop between them, receiving each memfd over an abstract socket. That needs no free descriptor and
no right to open `/proc/PID/fd`.

## A list of calls against one call at a time

Both are in `src/lab/hypervisor/remap.cpp`. `copy_ms` of `lab migrate --json`, median and range of 10 moves, for one
process whose channels have 36 KiB in use each; 24 cores of an AMD EPYC guest at a load average near 50:

| Channels | A list, in a new thread | One ptrace round a call |
|---|---|---|
| 1 | 8.1 ms (2.5 to 10.6) | 5.3 ms (3.3 to 11.5) |
| 40 | 11.3 ms (7.6 to 14.1) | 33.0 ms (21.7 to 44.0) |
| 600 | 57.6 ms (51.1 to 80.4) | 353.7 ms (263.2 to 427.0) |

With the machine less busy, the list took 7 to 8 ms for 40 channels and 42 to 50 ms for 600. A channel is for a pair of
processes, so a VM with 600 connections on a host of 40 has tens of channels; 600 is the case of one process a peer.

I meant to keep the list alone. Then HAProxy could not migrate: it drops privilege and sets its own process limit to
zero, so `clone` fails. The slow way is now what such a process gets.

## Where the time went

- The first version took 205 to 219 ms for 600 channels and 25 to 36 ms for 40, though a profile showed only about half
  of that on a CPU. The hypervisor's own descriptor table was doubling as it opened channels, and in a process with
  threads each doubling waits for an RCU grace period. Growing it once, before the first thread, gave 67 to 83 ms and
  7 to 15 ms.
- Copying on four threads, before any process is touched, gave the figures above.
- The link cost more than the memory. With a namespace for each host's bridge (`ddbff6c`), moving the veth took 25 to
  84 ms, with every frame lost meanwhile. With all bridges in one namespace a move is a change of bridge, and takes 3
  to 5 ms. I guessed that frames were then lost for under 1 ms. A stream of 19,000 datagrams a second through 100 moves
  lost 3,168, which is 1.7 ms a move.

## If the tracer dies

A borrowed thread has the lab's registers, and a copy goes stale the moment that the program runs. I considered code in
the process that would put the registers back by itself. It would not close the second gap: a tracer's death releases
all threads at once, and an `mmap` still under way could then swap in a stale copy and repeat bytes. So it was not
built. The work is done by a detached process instead, which killing the command does not touch, and
`PTRACE_O_EXITKILL` is set on the borrowed thread alone. Killing the hypervisor at that moment kills one process and
corrupts none.

## What was wrong at first

- The lab read "sealed" and the layout's version from the channel's header. A peer that scribbled there pinned its
  victim to the host. The version now comes from the memfd's name, and the agent also marks a seal in the file's mode.
- `clone` fails with a restart code whenever a stop signal is pending. Under some 2,000 SIGSTOP and SIGCONT pairs a
  second a move still succeeded with no signal lost, but took up to 1.5 s. That was left alone.
