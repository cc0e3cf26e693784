# Cheap when cold

This follows [cold turns](cold-turns.md), [the pages of a fork](pages-of-a-fork.md) and [frequent forks](costs-of-forks-and-threads.md#frequent-forks).
The goals were 1.15 for the stock shop, 0.98 for it when drained, and 0.95 for a server that starts a process for each connection or forks at any rate. **All are still missed.**
Times are from eight cores of a KVM guest whose other 24 were overloaded, so the counts are surer than the times.

## A cold turn

`scripts/lines_touched.py` single-steps a thread, and counts what the library touches between two epoll waits. This is one read and one write of an echo server with 72 connections on 12 channels.
Stepping is slow, so each such turn also does its upkeep twice and reviews its home.

| | Before | After | Least |
|---|---|---|---|
| Pages of data | 20 | 16 | 10 |
| Pages of code | 13 or 14 | 9 or 10 | 5 |
| Pages that are prefetched | 39 | 29 | 15 |
| Lines of data | 103 | 98 | About 40 |
| Lines of code | 291 | 293 | |

The least has two pages of the channel, and one each for the variables, the mailbox, the socket's record, the thread's storage and the two stacks. One more has the table, the set and the channels' records, and one the socket with its watch.

| Change | What it saves alone |
|---|---|
| The thread's record is found without the linker's table | A page, which had 1.2% of the library's samples on a dense host |
| All small variables share one page again. An array of 2 KiB had pushed half of them off it, and two lay in `.data` | Three pages, with about 2% |
| No vectorizer, which loaded two zero bytes from `.rodata` | A page, with 0.4% |
| Functions that the compiler leaves out of line lie with the turn's code | Four pages of code |
| Pairs of small numbers on the program's stack are not taken for addresses | Nine useless walks |
| The first channel that has rung is prefetched before the rest, so that the two longest stalls overlap | The two functions that wait had 2.44 and 2.75% of all samples, against 2.71 and 2.99 |

The library's samples in `bench dense`, over those of the program and libc, were 1.64 and 1.66 before. They were 1.60, 1.69, 1.63 and 1.60 with the first five changes, and 1.61 and 1.54 with all six.
**So all of this saves about a twentieth of the library, or under 1% of the host's CPU time,** which no benchmark here can show.

### The profile, and the bound

The library has 13 to 16% of the samples on a dense host, and 6.7% in the stock shop. These are shares of its own on the dense host, before.

| Part | Share | Would TCP pay it? |
|---|---|---|
| The first instruction after the sleep | 11% | Yes, in libc |
| The copy | 10% | Yes, in the kernel |
| The program's stack, and what that points to | Up to 10% | Yes |
| The walks to a channel's pages | 10% | No. Only fewer channels would help |
| The spare stack, the table, the socket and its watch | About 13% | No, though the kernel has their like |
| All else, of which no instruction has 1% | 45% | No |

A page costs 0.1 to 0.2 µs of a turn's 45. The ten that are left above the least are therefore worth 2 to 4%, and reaching it means one allocator for tables that now grow apart.
In the stock shop even a library that cost nothing would raise 1.05 only to about 1.13. So layout cannot meet that goal.

**Wrong guesses.** We expected the stubs, which lie far from all else, to cost a walk each. They have 0.3% of the samples. The guest's memory lies far away too, but the first walk there has the same 0.3%.
We also expected a prefetch of a bad address to be free.

## A process for each connection

`bench short --only "for each" --cores 4 --turns 10`, three rounds in turns. The counts are of a small server in C, for one connection, parent and child together.

| | TCP | Before | After | Never rewritten |
|---|---|---|---|---|
| A fork: gain | | 0.79 to 0.90 | 0.83 to 0.95 | |
| Its faults | 20 | 33 | 29 | |
| Its system calls | 17 | 35 | 28 | |
| A fork and an exec: gain | | 0.62 to 0.66 | 0.65 to 0.67 | 0.79 to 0.82 |
| Its faults | 71 | 191 | 192 | |
| Its system calls | 47 | 323 | 306 | |

In the same round, the new build gained 0.99 to 1.07 over the old with a fork, and 1.02 to 1.04 with an exec.

| Change | What it saves alone |
|---|---|
| `short_lived.ld` had 23 stale names and lacked 24 | Two faults |
| The functions' constants lay beside them for these figures. That was undone, since the test for vector registers reads all code as instructions | A fault |
| A child with one thread posts no news for a socket that is in no set | A fault |
| A child asks once whether the socket has any mark of a slot or an error | Seven calls |
| `/proc/self/status` is read once, where it was read five times | Most of the 2 to 4% that an exec has gained |

What is left of a fork is three pages that each side copies, two faults on code and one on shared memory, with the page tables of libc's patched code.
An exec has a sixth of its samples in rewriting, and a seventh in `/proc`. [A build that never rewrites the new program](alternatives/exec-without-rewriting.patch) is the bound for any scheme that puts that off.
It [reports a crash wrongly](bugs/crash_error_after_exec.md) and gives such programs no rings, and **even it stays far from 0.95**. So we did not build a second, lighter way into the guest.

## A server with many connections that forks

A child went through its sockets seven times, and copied all their pages: 2,000 faults for 10,000 sockets. It now leaves them as they are. It only turns each word of the table to the slow path, and catches up at the first call that is not
on a short list, or when anything takes `process_lock`. An `exec` that no socket survives never does. A search of `PATH` no longer asks about every socket for each name that is missing.

An echo server in Node with 10,000 connections spawned `/bin/true` in each turn of its loop. These are three alternating runs of 3 s. The client is not that of the earlier entry, so its figures differ.

| | TCP | Before | After |
|---|---|---|---|
| A spawn, in ms | 8.8, 6.0, 8.6 | 24.2, 25.8, 26.7 | 20.2, 15.1, 18.8 |
| Requests a second | 9,800, 14,000, 15,100 | 5,700, 5,000, 5,000 | 9,100, 8,500, 7,500 |
| Over TCP | | 0.58, 0.36, 0.33 | 0.92, 0.61, 0.50 |

**Wrong guess.** That a child on its way to `exec` only copies descriptors and resets signals. libuv's makes a pipe first, so the first build gained nothing in Node. A call that is not on the list costs what it did before.

What is left is the kernel's look through each socket's marks as `exec` closes it, a question to each socket whether it survives, and the copy of the page tables. The first two would need marks that are not locks, and a flag in each word.

## An idle agent

With eight VMs and twelve silent channels it used 5 ms of CPU time a second on the overloaded machine, in about 50 wake-ups. Half of that is its main thread. The rest is the fleet's pulse and the jobs that look for socket maps and measure processes.
In the stock shop it has 0.8% of the samples. We changed nothing there.
