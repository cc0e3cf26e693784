# Go's scheduler on rings

Superseded by [Go's naps and polls](go-below-its-peak.md): only the yield after an empty poll remains.

## The problem

Go's `net/http` gave 1.2-1.6x plain TCP in requests per CPU-second, on busy cores and against BBR. On a machine of
its own and against Reno it gave 1.25-1.29x, and the goal was 1.4x. Worse, all earlier figures were for Go 1.19. With
Go 1.26 the framed RPC echo gave 1.7x where 1.19 gave 3x, and used 4.6 of 8 cores, with 0.8 context switches a
request against 0.2.

A Go thread that finds no work polls once without waiting, and then parks on a futex. Whoever next finds several
ready connections wakes the parked threads, one system call each. On TCP a request is slow enough for work to pile
up. On rings the threads run dry.

## How it was measured

An 8-core KVM guest on AMD EPYC, Linux 7.3, whose speed drifted by a factor of two within a minute. Runs of 1.2 s in
turn were useless: one option ranged from 0.8x to 2.4x. So every option's client and server were kept alive, and
were stopped and continued in turn for 0.2 s each, 10 to 40 times. A figure is the median ratio to TCP's slice in the
same turn, in the two processes' CPU time. Two copies of one option still differed by up to 4%. The code is in
[alternatives/netpoller](alternatives/netpoller/README.md).

## Options

| Option | RPC, 1.19 | RPC, 1.26 | HTTP, 1.19 | HTTP, 1.26 |
|---|---|---|---|---|
| As released | 2.9-3.1 | 1.7-1.8 | 1.27-1.34 | 1.26-1.32 |
| Never spin in the blocking poll | | 1.9 | 1.34-1.36 | 1.37 |
| Nap 100 µs before it, to gather events | | | 1.30 | |
| Report one event from it, so that fewer threads are woken | | 1.7 | | 1.35 |
| Yield for 20 µs before each futex wait | | 1.8 | | 1.29 |
| **Yield after an empty poll** | **4.0-4.4** | 1.8 | **1.35-1.47** | 1.24-1.32 |
| Yield after every empty read | | 2.5 | | 1.27 |
| The same, if the doorbell has no news | 3.4-3.6 | 3.3-3.8 | 1.26-1.28 | 1.30-1.36 |
| The same, once for each poll | 3.3 | 2.0 | 1.36 | 1.34-1.45 |
| **The same, but every time if reads are under 8 µs apart** | | **3.0** | 1.35 | **1.35** |

The yield is not a gain that TCP could have had too. With the connections kept on TCP, it gave 0.97-1.01x for HTTP.

**Wrong guess:** that one rule would suit every Go. The empty poll is the exact sign that a thread is about to park,
and did nothing for 1.26. Its source says why: since 1.25 a thread skips its poll while another is in one
(`sched.pollingNet`, absent from 1.24), so a yield inside the poll sends all the others to sleep. The rule for
reads would do for 1.19 too, but `net/rpc` then gave 1.8x against 2.0x. So the loader reads the release from the
program's build information, and picks. A wrong pick costs only speed.

## CPU hogs

Checking the yields beside a hog on each core found a fault that was there before them. For 16 connections that
each rest 1 ms between requests, with Go 1.19 and 1.26:

| | Median, µs | Requests a second |
|---|---|---|
| Plain TCP | 175, 318 | 8,300, 6,300 |
| Without the new yields | 4,117, 4,080 | 1,700, 2,200 |
| With them | 2,789, 3,986 | 3,000, 2,300 |
| **With one record for the process** | 128, 211 | 9,200, 6,500 |

A thread gives up yielding when its yields lose whole time slices, and its own work counts against that evidence
([waiting.md](waiting.md)). But the guest took all the time between two waits for work, and a Go thread spends that
time parked. And each of Go's threads had to learn for itself. Now they share the evidence, and no work is counted.
The two changes were not measured apart.

## What is left

After the spin on busy cores was lengthened for other programs, we tried giving Go no long spin there. `net/http` with
1.19 went from 1.37x to 1.43x, which is about the difference between two copies, and the RPC with 1.26 fell from 3.0x
to 2.6x. It was dropped.

In `net/http`, 74% of the CPU time is the program's own, 6% is Nearwire's, and 20% is the kernel's work for Go's
futexes, sleeps, page faults and signals. If Nearwire cost nothing the ratio would be about 1.44x. The benchmark's
heap is tiny, and collecting it brings most of the thread switches: with `GOGC=1000` they fell from 1 a request to
0.25. Before any of these changes, that gave 1.74x, and `GOMAXPROCS=2` gave 1.47x. The benchmark keeps Go's defaults.
[A later search](go-wake-ups.md) tested that estimate.
