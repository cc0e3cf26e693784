# Counting what a fork, an exec and a short connection cost

This follows [the forking server](forking-server.md) and [the last few percent](the-last-few-percent.md). The goals, in requests per CPU-second over TCP's, were 0.95 with a process for each
connection, 0.98 for short connections and 1.0 for `sendfile`, with p99 within 1.05. **All are still missed.** Only the fork has clearly gained.

## Result

Four alternating runs of each build, on an otherwise idle KVM guest with 32 AMD EPYC cores. Each is one round of `nearwire bench SCENARIO --cores 4 --turns 16 --seconds 3`, and the six rows ran side by side.
"Before" is `f7d2bd1d`. The changes were timed only together. The counts below tell them apart.

| Work | Before | After | p99 before | After |
|---|---|---|---|---|
| A fork for each connection | 0.78, 0.80, 0.80, 0.80 | 0.85, 0.86, 0.84, 0.86 | 1.36 to 1.46 | 1.28 to 1.34 |
| A fork and an exec | 0.63, 0.62, 0.60, 0.62 | 0.64, 0.63, 0.64, 0.64 | 1.76 to 1.82 | 1.68 to 1.74 |
| 1 to 20 requests, prefork | 0.92, 0.91, 0.89, 0.95 | 0.95, 0.94, 0.92, 0.93 | 1.05 to 1.11 | 1.04 to 1.10 |
| A connection for each request, nginx | 0.90, 0.89, 0.90, 0.86 | 0.86, 0.87, 0.86, 0.88 | 1.11 to 1.14 | 1.05 to 1.19 |
| nginx with 1 MiB files | 0.81, 0.85, 0.85, 0.88 | 0.82, 0.85, 0.85, 0.83 | 1.01 to 1.19 | 1.11 to 1.16 |
| `sendfile` of 64 MiB (see below) | 0.85, 0.87, 0.83, 0.99 | 0.95, 0.94, 1.09, 1.20 | 1.00 to 1.39 | 1.13 to 1.40 |

Idle children, passed sockets and restores had added no cost that showed. In one round on a busy machine, `ff59aa9f` had 0.80 and 0.64 in the first two rows, and `e5ed58dc` 0.75 and 0.64.

## A fork

`perf record -e page-faults -c 1 -d` names each fault. The child took 67 and its parent 7, against TCP's 54 and 1. They now take 58 and 4.

| Cause | Cure | Faults saved in the child | In the parent |
|---|---|---|---|
| The child's 127 functions lay all over 450 KiB, and a fault maps 64 | `src/front/short_lived.ld` lays them side by side | 5 | |
| The descriptor table had a page of its own | Its first 32 words are among the small variables | 1 | 1 |
| So had the service's count of connections | The first listener's is there too | 1 | 1 |
| The child reset one variable in `.data`, and read the bell sets on an untouched page | The first starts at 0, and the others have moved | 2 | |
| The family's page was mapped anew whenever a child had yet to mark its socket, at 1.7% of the server's profile | It is kept while it counts only this process's newborns | | 1 |

A list of functions was rejected earlier, since it goes stale. `scripts/functions_run.py` now makes it by single-stepping, and a stale name costs only a fault.
**Wrong guess:** that one sorted list for parent, child and nginx would do, behind all functions marked hot. That was 113 KiB, and left three faults. The child's own must come first.

What is left is three pages that each side copies (variables, spare stack, socket), and in the child two shared pages and three faults on the library's file. A fork also copies 15 more mappings than TCP's 46,
and the entries of 72 private pages of code. Parent and child make eight more system calls. A library that is loaded and idle had 0.97, so 0.95 needs a parent that is never rewritten.

## An exec

The child takes 320 faults against 200, and about 340 system calls against 82, apart from its reads and writes of the connection. Shares of the client's and server's profile, before:

| Part | Share |
|---|---|
| Writing stubs and jumps, mostly copies of pages. Freeing those comes on top | 8.5% |
| Loading and checking the lists of sites, and reading the process's maps | 4% |
| Sixteen polls of 256 descriptors. There are now nine | 1.5% |
| Reading `/proc/self/status` | 1.4% |
| Finding the names of inherited files. Now only for sockets and files of sysfs | 1.3% |
| Asking for every signal's handler | 0.3% |

[Putting the rewriting off](start-up-cost.md) until the program is busy once gave 0.83 to 0.88. Commit `f864ccf2` removed that, since a crash must read as `ECONNRESET` from the first call. It was not brought back.
It would also miss a long connection that is used through stdio. The idle library alone has 0.955 here.

## A connection for each request

The library has 6% of the samples, and no function more than 0.4%. Laying those functions side by side gained nothing, and nginx's median fell by 0.03, within the earlier range.
The bound is still that of a socket which is not followed at all.

## sendfile

nginx with 1 MiB files had 1.14 to 1.26 on a busy machine and 0.81 to 0.88 on the idle one. On the first, the copy into the ring has 28% of the samples and the copy out of it 16%. TCP makes only the second.
We take the difference to be [the distance between cores](streams.md), and did not measure that. A rule by size would give up the first machine's gain, and could at best equal TCP.

[large-files-to-kernel.patch](alternatives/copying/large-files-to-kernel.patch) is meant to leave files of 32 MiB on tmpfs to the kernel, and was in the "after" build. Rings still carried 94 to 98% of the 64 MiB file,
so the patch did not do what it should, and that row's rise cannot be put down to it. It was not kept.
