# Go, gRPC and the JVM below their peak

[Go's naps and polls](go-below-its-peak.md) supersedes what this says of the yield, and of reaching Go's own wake-ups.

The loader had two devices for Go's scheduler: [a yield before a thread parks](go-scheduler.md), and [holding the runtime's wake-ups](go-wake-ups.md) while rings
are busy. Both were tuned at peak, against the old way of waiting. Hosts run far below that, so we measured them again after the guest was rebuilt.

Figures are requests for each CPU-second, to plain TCP's in the same run: the median and the range of three shuffled rounds, on an 8-core KVM guest on AMD EPYC, with
Go 1.19 and 64 callers. Its host took up to a core at times, so differences under 10% mean little. The switches are in
[alternatives/threaded-runtimes](alternatives/threaded-runtimes), and apply to the first version of the shared entry.

| Case | Neither | **Held wake-ups** | Those, and a yield after an empty poll |
|---|---|---|---|
| Framed RPC, peak | 2.34 (2.03-2.35) | **2.98 (2.60-5.16)** | 2.98 (2.81-3.82) |
| Framed RPC, 40% | 1.47 (1.45-1.48) | **1.51 (1.47-1.95)** | 1.48 (1.46-1.65) |
| `net/rpc`, peak | 1.95 (1.72-2.09) | **2.15 (1.82-2.35)** | 1.83 (1.72-2.20) |
| `net/rpc`, 40% | 1.36 (1.23-1.57) | **1.25 (1.07-1.43)** | 1.27 (1.10-1.57) |
| `net/http`, peak | 1.46 (1.40-2.02) | **1.61 (1.40-1.62)** | 1.71 (1.37-1.79) |
| `net/http`, 40% | 1.19 (1.12-1.21) | **1.22 (1.17-1.26)** | 1.21 (1.17-1.27) |

Held wake-ups still pay at peak, where they halve the context switches of the framed RPC, so they stay. At 40% they change nothing that we can measure. The yield
gains nothing at either load, and is deleted, with the reading of Go's version that chose its form. We tried only its simplest form, and not with Go 1.26.

## Where the time goes at 40%

We expected to find the guest's locks, since many threads share one epoll set. They take under 1% of the busy samples.

| Program | To plain TCP | Nearwire's own code | Waking and switching threads |
|---|---|---|---|
| Go, framed RPC | 1.5x | At least 6% of the busy samples | About 45% |
| Go, unary gRPC | 1.1x | 4% | Over 20%; half is the program's own code |
| JVM 17, a thread for each of 32 connections (`Paced.java`) | 1.35x (1.29-1.37); 2.0 to 2.2x at peak | 14% | 50% |

Rings remove TCP's work, and each request still wakes one or more threads on idle cores. In Go most of those wake-ups are the runtime's own, between goroutines. No
change to the front end can reach them, short of running the program on fewer cores.

## Go at the end of this work

Requests per CPU-second over plain TCP's, each the median of three rounds of `nearwire bench go --load 40` or `grpc`, with Go 1.19 and 64 callers.

| Protocol | At peak | At 40% of TCP's peak |
|---|---|---|
| RPC with length-prefixed frames | 3.2 | 1.5 |
| `net/rpc` | 1.8 | 1.4 |
| `net/http` | 1.6 | 1.2 |
| Unary gRPC | 1.1 | 1.1 |
