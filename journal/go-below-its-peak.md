# Go's naps and polls

This supersedes the conclusions of [threaded runtimes](threaded-runtimes.md), which found no way to reach Go's own wake-ups and deleted its yield.

## The problem

At 40% of TCP's peak, `net/http` gained 1.24 against a goal of 1.5, and gRPC 1.16 against 1.3. Each request made over four context switches, on TCP and on rings alike, and rings
need two at most. The rest are the runtime's: a goroutine becomes ready, a parked thread is woken for it, finds it taken, naps in order to steal it, and parks again.

The method is that of [two busy loops](busy-loops-in-step.md), with 5 to 10 turns. Differences under 0.08 mean little.

## Below the peak

`net/http` at 18,000 or 20,000 requests a second, with Go 1.19, over TCP. A range covers separate series.

| Design | Switch | Per CPU-second | Switches a request | p99 |
|---|---|---|---|---|
| As it was | | 1.16 to 1.30 | 4.2 to 5.0 | 0.7 to 0.9 |
| More spinning, and polls that skip the kernel | `0=20000,9=2` | 1.23 | 4.6 | 0.7 |
| `SCHED_BATCH` for every thread | | 1.27 | 4.5 | 0.7 |
| Homes for every thread, entered as it parks | `21=1` | 1.28 | 4.4 | 0.9 |
| Hold wake-ups for 1 ms after a write, not 0.1 | `17=` | 1.27 | 4.5 | 0.6 |
| That, and stretch the monitor's naps to 300 µs | `16=,23=1` | 1.34 | 3.9 | 0.7 |
| Stretch the stealers' naps instead | `23=2` | 1.43 | 3.7 | 0.7 |
| **Stretch both to 200 µs** | `16=200` | **1.41 to 1.46** | 3.6 | 0.7 to 1.06 |
| Both to 300 µs | `16=300` | 1.39 to 1.50 | 3.1 | 0.9 to 1.04 |
| *Three cores for both programs, by `taskset`* | | 1.79 | 2.3 | 2.1 |
| *`GOMAXPROCS=2`* | | 1.93 | 2.2 | 1.0 |

The last two rows show where the rest lies. Go spreads a load of two cores over eight, and an operator who sets `GOMAXPROCS` gets more than we can. Confining its
threads from outside doubles the tail, since the collector and the holders of locks then queue for a core.

| With naps of 200 µs | Before | After | Median latency over TCP's |
|---|---|---|---|
| `net/http`, Go 1.26 | 1.22 | 1.42 | 0.79 |
| `net/http` at 2,000 a second | 1.20 | 1.46 | 0.93 |
| `net/http`, 1 connection; 8 | 1.39; 1.30 | 1.94; 1.69 | 0.56; 0.67 |
| gRPC at 73% | 1.06 | 1.35 | 0.87 |

[Holding Go's wake-ups](go-wake-ups.md) had declined to stretch naps, because the monitor also takes processors from threads that are blocked in calls. It wakes a thread
when it does that. So for a millisecond after any wake-up by the monitor, naps keep their length. With a handler that blocks for 1 ms and `GOMAXPROCS=2`, the peak was then 1.14 to 1.24 of
TCP's rate over ten turns, as 0.2.0's was; a series of four turns had given 0.53, and 0.68 with no stretching. With eight processors it was 1.05, and 0.86 without that guard.

A stealer naps with its processor, and so held up the collector's stops: gRPC's p99 at 40% rose to 1.24 of TCP's. The collector's wait has a timeout of its own, and now ends
all naps. That took gRPC's p99 from 3.1 to 2.7 ms, against TCP's 2.9, at no cost in CPU. Also leaving naps unstretched for a time after each stop gained nothing more.

What remains is that a goroutine can wait about 0.25 ms for a second thread, where it waited 0.07 ms.

## At the peak

Over 0.2.0, with 64 connections and [the credit for batches](busy-loops-in-step.md).

| Design | Framed, 1.19 | `net/rpc`, 1.19 | `net/http`, 1.19 | Framed, 1.26 | `net/http`, 1.26 |
|---|---|---|---|---|---|
| That credit alone | 1.11 | 0.90 | 0.88 | 0.97 | 1.03 |
| The poll before parking skips the kernel (`9=2`) | | 0.90 | 0.90 | 1.05 | 0.97 |
| It yields if it is empty, and looks again (`3=3`) | | 1.01 | 0.95 | 0.85 | 0.95 |
| Stretched naps | | 0.94 | 0.96 | 1.05 | 1.15 |
| Naps, and no kernel: **kept from Go 1.25** | | 0.93 | 0.94 | 1.03 | 1.12 |
| All three: **kept before 1.25** | 1.22 | 1.03 | 1.02 | 0.90 | 1.05 |
| An empty poll spins (`3=2`) | 1.05, with twice the p99 | | | | |

**Wrong guess,** in the earlier entry: that the yield gained nothing. It was measured while no thread could earn credit to spin. It is back, with the reading of Go's release
that it needs. Making it pay from the thread's account for yields lost 3 to 8%.

## The result

By `nearwire bench go` and `grpc` with `--turns 6`, at 40%, with Go 1.19: the median and the range of four rounds, over TCP.

| | 0.2.0 | Now | Its p99 | Goal |
|---|---|---|---|---|
| `net/http` | 1.18 | 1.41 (1.28 to 1.42) | 0.86 | 1.5, missed |
| gRPC | 1.11 | 1.34 (1.28 to 1.40) | 1.14 (0.99 to 1.43) | 1.3, met but for p99 |

`net/http` still makes 3.3 switches a request, to TCP's 4.2. Before these changes its own code had 58% of the samples, waking and switching 22% and Nearwire 5%, so
only the runtime's switches are left to save. Longer naps reach 1.5 in some series, and lengthen the tail. Leaving the stealers' naps alone gave 1.30 and 1.32, with
a p99 under TCP's for both programs. We kept the stretch, since with it gRPC's p99 was as short in that same series, but these last rounds do not confirm that.
