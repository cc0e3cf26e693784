# Holding Go's wake-ups

## The problem

After [the yields](go-scheduler.md), `net/http` with Go 1.26 still missed its goal of 1.4x plain TCP. We had put the
ceiling at 1.44x, by taking the program's and the kernel's shares as fixed. This page tests that. The search did not
reach the goal, but found a worse fault that the benchmark's 64 connections had hidden: **with 8 connections, rings
served hardly more requests a second than TCP.**

## How it was measured

An 8-core KVM guest on AMD EPYC, Linux 7.3, with nothing else of ours on it. Its speed still drifted: three rounds of
`nearwire bench go` gave 0.87x, 1.57x and 1.67x for one case. So each option's client and server were kept alive, and
ran in random order for 0.1 s each, 8 to 100 times. A figure is the geometric mean of the ratios to plain TCP. Its
standard error was 1 to 3% with 64 connections, and up to 10% with few. Two copies of one option differed by up to
5%. A range covers separate series. The code is in [alternatives/netpoller](alternatives/netpoller/README.md#wake-ups).

The benchmark's method favours neither side, and is unchanged. But a range only widens with more rounds, so its table
now gives the median too. Four runs of 25 rounds, two for each Go, ranged from 0.96x to 1.94x for `net/http`, and their
medians agreed within 2%: 1.34x with Go 1.26, and 1.42x and 1.44x with 1.19.

## The profile

`net/http`, Go 1.26, 64 connections. Counts are for the whole machine, in one second:

| | Plain TCP | Nearwire |
|---|---|---|
| Requests, in the slices just before | 46,000 | 62,000 |
| System calls | 352,000 | 140,000 |
| Context switches | 53,000 | 73,000 |
| Moves between cores | 4,700 | 4,900 |
| Entries to and exits from idle | 24,000 | 27,000 |
| Interrupts sent to another core | 12,000 | 14,000 |
| futex | 31,000 | 40,000 |
| sched_yield | 9,400 | 28,000 |
| nanosleep | 11,000 | 14,000 |
| Preemption signals | 2,200 | 3,200 |
| Page faults, madvise | 8,400, 1,800 | 13,600, 2,800 |
| Samples in the program, the kernel and Nearwire | 44%, 30% | 54%, 14%, 4% |
| Samples in idle | 26% | 27% |

Rings remove TCP's calls, and for each request leave Go's own much as they were. The largest source of wake-ups is
`injectglist`, which makes one for each ready connection while it holds the scheduler's lock. Most of Go's own yields
are waits for a lock. Nearwire's share has no hot spot: the largest, a tenth of it, is the wait for a record's stores
before its commit. The machine has no hardware counters, so cache misses were not counted.

## With 64 connections

`net/http`, Go 1.26, to plain TCP. The last column has the same option with the connections kept on TCP.

| Option | Per CPU-second | Per second | On TCP |
|---|---|---|---|
| As it was | 1.26-1.38 | 1.24-1.35 | 0.95 |
| *How events are handed over* | | | |
| No yields | 1.29-1.30 | 1.22-1.23 | |
| Never spin in the blocking poll | 1.34 | 1.32 | |
| Nap 100 µs before it | 1.37 | 1.32 | |
| An immediate poll does not always ask the kernel | 1.35-1.37 | 1.32-1.35 | |
| One event for each poll, so that a thread runs it to the end | 1.25-1.29 | 1.16-1.22 | |
| A thread gets the connections that it had last time | 1.32-1.33 | 1.25-1.31 | |
| *Who is woken, and when* | | | |
| Yield before parking | 1.26-1.32 | 1.27-1.32 | |
| A parked thread wakes itself after 50 to 400 µs | 1.24-1.30 | 1.23-1.29 | 0.94 |
| Wake-ups after a poll wait for the next call | 1.39 | 1.21 | 1.00 |
| The same, and each woken thread wakes the next | 1.44 | 1.23 | |
| All wake-ups held, and one made every 50 µs | 1.35-1.47 | 1.18-1.27 | 1.03-1.04 |
| **Held during the runtime's short naps** | **1.33-1.39** | **1.31-1.34** | 0.99 |
| *Tuning the runtime or the kernel, to see what it is worth* | | | |
| `SCHED_BATCH`, so that a woken thread preempts none | 1.38-1.45 | 1.39-1.45 | 1.04 |
| The same, only while parked | 1.38-1.42 | 1.38-1.42 | |
| The monitor thread naps for 1 ms | 1.41-1.44 | 1.38 | |
| That, held wake-ups, no spin and no nap before a steal | 1.58 | 1.37 | |
| `GOMAXPROCS=4` | 1.56 | 1.41 | 1.19 |
| `GOMAXPROCS=1` | 2.83 | 0.99 | |

So the program's share is far from fixed: on one thread each, the two programs do TCP's work with 2.2 cores in place
of 6.2. But no way of handing over events gets at that, because `net/http` readies goroutines of its own for each
request, and each may wake a thread. What passes 1.4x either serves fewer requests a second than before, or tunes
something that has nothing to do with rings. Where we tried it on TCP, it gained as much there. `SCHED_BATCH` also
took the median beside CPU hogs from 211 µs to 4,016. We took none of these.

**Wrong guesses.** A first series of 10 slices gave 1.50 for never spinning, and for a spin in place of the nap before
a steal. With 40 slices both gave 1.34. We also expected the wake-ups after a poll to cost nothing if they waited just
until the lock was free. They cost 0.7 of a core in parallelism, probably because the collector also polls as it
restarts the world, and then makes no call for a long time.

The rest of the gap is the benchmark's tiny heap, which is collected all the time. With 64 MiB of live heap on both
paths, `net/http` gives 1.58x with 1.26 and 1.67x with 1.19, and `net/rpc` 2.0x and 2.3x. We left the benchmark as it is.

## With few connections

The options that lost were run at other loads, to see what they would have hurt. Holding wake-ups did the opposite.
Requests per CPU-second, Go 1.26, to plain TCP:

| Option | HTTP, 8 connections | Framed RPC, 8 | Requests a second, if the handler waits for 4 goroutines that compute |
|---|---|---|---|
| As it was | 1.16-1.22 | 1.18-1.24 | 1.08-1.15 |
| All held, and one made every 50 µs | 1.75-1.82 | | |
| A parked thread wakes itself after 150 µs | 1.65 | | |
| Held during short naps | 1.58 | 3.27 | 1.06 |
| The same, on TCP | 1.09 | 1.31 | 0.96 |
| The same, only if the waker has just used a ring | 1.24 | 2.16 | 1.08 |
| The same, with the naps stretched to 150 µs | 1.84 | 3.38 | 1.05 |
| **Held during a nap that begins within 100 µs of a write to a ring** | **1.52** | **3.32** | **1.10** |

This gain is the rings' own, since TCP gets little of it. Presumably, once the wake-ups are gone, a ring's reply
comes while the poller still spins.

The first option has no bound: a waker that goes on to compute makes no further call, and one variant hung. A thread
that wakes itself needs a timer for each sleep, which cost more than it saved at light load. But Go's monitor thread
already naps for 20 µs at a time while the program is busy. So a wake-up is held only during such a nap, and the napper
makes it. Stretching the nap gains more, but would slow the runtime's own work, such as taking a processor from a blocked call.
The condition on writes spares a program that is idle or computing.

The same two builds at other loads, before and after:

| Load | Go 1.26 | Go 1.19 |
|---|---|---|
| `net/rpc`, 8 connections | 1.23, 2.20 | 1.32, 2.30 |
| Framed RPC, 1 connection | 22, 21 | 17, 16 |
| Framed RPC, 8 | 1.24, 3.32 | 1.36, 3.38 |
| Framed RPC, 64 | 2.85, 3.25 | 3.81, 3.79 |
| HTTP, 1 | 1.37, 1.64 | 1.48, 1.54 |
| HTTP, 8 | 1.16, 1.52 | 1.31, 1.62 |
| HTTP, 24 | 1.26, 1.36 | |
| HTTP, 64 (two copies) | 1.26-1.31, 1.33-1.35 | 1.41, 1.42-1.44 |
| HTTP, 512 | 1.44, 1.41 | |
| HTTP, 64, of 64 B | 1.39, 1.39 | |
| HTTP, 64, of 16 KiB | 1.45, 1.48 | |
| Median in µs, 16 connections that rest for 1 ms | 355, 355 (TCP: 422) | 230, 230 (274) |
| The same beside a hog on each core | 502, 460 (651) | 194, 194 (251) |
| Median in µs, with the computing handler and rests | 710, 710 (774) | 844, 844 (921) |

Only the `syscall` instructions of `runtime.futex` and `runtime.usleep` are followed, which the loader knows by the
bytes before them. A C library's napper could be cancelled, or be left behind by a fork, with wake-ups in its care. If
a later Go changes those bytes it loses only speed, and a test says so.

## Between hosts

With no ring, Go 1.26 gives 0.90-0.93x for the framed RPC and 0.95-0.96x for `net/http`. Nearwire's own code has 7% and 3% of all
samples, which is about the whole loss. It is spread thin: the first touch of a socket on a new core, its count of
users, its lock, and the instructions just after the kernel's call and after each return from there, which we take for
mispredicted returns. The guest has to count a socket's TCP bytes, or it could not pair it later. We changed nothing.
