# The figures of 0.3.0

This is what lies behind [the manual of that release](figures-of-earlier-releases.md), for commit `81929a1`. It supersedes "How the figures moved" in [measuring as hosts run](measuring-as-hosts-run.md).

## The runs

The rounds were dealt out beforehand to 13 guests of 8 cores, and ran for 15 minutes. Every one is counted. Over half a core was stolen in 10% of the measurements, and over a core in 4%.
Five of the guests still held idle labs of a test run for about ten minutes, whose agents took a few percent of a core. The tests themselves may have overlapped the first round on each.

The hosts were calmer than in the last series, which shortens TCP's tail more than ours. That is probably why p99 at 10% reads 1.47 where it read 0.47, and
0.2.0's gain there fell too, from 1.77 to 1.37. The 10% load follows the 2% load in the same lab, so the pools have shrunk by then.

## Larkspur, round by round

| Work | Gain | p99 | Over the floor in the same round | The floor's p99 |
|---|---|---|---|---|
| At 2% | 1.96, 1.65, 2.19, 2.11, 1.54 | 1.05, 0.91, 0.47, 1.15, 1.29 | 0.80 | 0.78 |
| At 10% | 2.42, 2.22, 2.02, 2.28, 2.84 | 1.47, 1.64, 1.03, 2.70, 0.82 | 0.76 | 1.09 |
| At 40% | 3.46, 3.13, 3.76, 2.23, 2.90, 3.67, 2.74 | 0.55, 0.38, 0.36, 1.14, 0.34, 0.57, 0.97 | 1.02 | 0.63 |
| At 75% | 2.71, 3.18, 2.29, 2.92, 2.96 | 0.26, 0.06, 0.26, 0.12, 0.11 | 0.82 | 0.23 |
| With the small mix at 40% | 3.15, 2.87, 3.19, 3.31, 3.98 | 0.42, 0.49, 0.53, 0.79, 0.30 | 0.86 | 0.37 |
| At peak with the small mix | 15.33, 10.24, 10.65, 9.91, 11.04 | 0.12, 0.17, 0.13, 0.18, 0.10 | 0.82 | 0.08 |
| With the heavy mix at 40% | 2.53, 3.05, 3.23, 3.04, 2.50 | 0.95, 1.23, 0.63, 0.47, 0.60 | 0.90 | 0.66 |
| At peak with the heavy mix | 5.98, 5.13, 5.26, 5.32, 4.05 | 0.30, 0.28, 0.27, 0.30, 0.60 | 1.06 | 0.49 |
| With 50 µs of work a call at 40% | 1.45, 1.65, 1.49, 1.57, 1.75 | 1.19, 0.62, 1.14, 1.36, 0.75 | 0.90 | 1.23 |
| 85% local, under migration, at 40% | 1.60, 2.07, 1.18, 1.23, 1.63 | 1.04, 0.51, 1.54, 3.50, 1.21 | 0.61 | 0.75 |
| At peak, 85% local, under migration | 2.04, 2.46, 1.95, 2.10, 2.29 | 0.64, 0.56, 0.56, 0.61, 0.57 | 0.71 | 0.51 |
| Beside a batch job on each core at 40% | 2.13, 1.85, 1.58, 1.82, 1.98 | 0.04, 0.17, 0.14, 0.16, 0.05 | 0.81 | 0.08 |
| At peak | 7.54, 6.00, 6.67, 7.82, 4.93, 7.29, 5.80 | 0.20, 0.29, 0.21, 0.17, 0.29, 0.22, 0.35 | 0.77 | 0.17 |

At 40%, these are the gains and p99 of each path:

| Path | Without homes | With homes |
|---|---|---|
| TCP | 1 (1) | 1.08 (1.47) |
| Sockmap | 1.48 (0.31) | 1.90 (0.68) |
| Nearwire | 1.61 (0.37) | 3.13 (0.55) |
| The floor | 1.88 (0.40) | 3.37 (0.63) |

On 8 cores of a 32-core guest, three further rounds gave 2.88, 3.50 and 2.98 at 40%, with a p99 of 1.26, 0.70 and 0.91. 0.2.0 gave 1.53, 1.74 and 1.52 there. At peak they were 8.25, 7.73 and 8.67, against
3.49, 3.91 and 3.61. An earlier round of `restarts`, one of ten on nearly this code, had a p99 of 48 times its usual value. We did not trace it.

## The misses

Shares are of the busy samples in `perf record -e cpu-clock`, which `--observe` can run under any load.

| Row | Profile | Designs tried |
|---|---|---|
| 2% | The library is 22%, waking and switching 23%, and the agent's fixed 0.02 cores 10%. The floor has no agent | One, two and three homes, and none: [sizing the hearth](sizing-the-hearth.md) |
| 10% | Waking and switching are 34%, and the library 29%. 3% of the bytes take TCP, probably large messages that no longer fit the shrunken pools | Six placements, in the same entry |
| p99 with work | A turn waits for others on its home. The floor's p99 is 1.23 | Eight placements, in the same entry |
| 85% local | The kernel is 62%, the library 19% and the agents 5%. The floor does not migrate | The same entry, and [the cost of an offer](the-cost-of-an-offer.md) |
| Beside batch jobs | Waking and switching take as many samples as on the floor. The library is 35%, and is nearly the whole gap | Below |
| Go at 40% | | [Go below its peak](go-below-its-peak.md) |
| The chain at 40% | Not profiled. It misses by 0.01 | None |
| Short connections, forks and execs, one core | | [The last few percent](the-last-few-percent.md), [the forking server](forking-server.md) |
| Blocking connections | The services' own computing is 77% | [Seats](seats.md) |
| 250 clients | Waking and switching were over 40%, and the library 28%, at `dc2b784` | None of its own. It was 1.33 there |
| Memory with the heavy mix | | [Pool and ring sizes](pool-and-ring-sizes.md) |

**Homes are on by default, though they make p99 worse than TCP's in three rows.** At 10% it is 1.47 against 0.78 without them, and in the plot's rounds it is about twice TCP's from 5% to 25%. With work it is
1.14, and with 85% local 1.21. The aim was that no row be worse. Without homes the 40% row falls from 3.13 to 1.61, so we kept them, and the manual states the cost.

Beside batch jobs, these were tried afterwards with [the switches](alternatives/hearth/README.md). Each has three rounds, against `81929a1` in the same run:

| Design | Gain | p99 | Median latency |
|---|---|---|---|
| Never yield | 2.14 against 2.12 | 0.13 against 0.17 | 3.7 against 7.4 ms |
| Always hold bells | 1.97 against 2.02 | 0.09 against 0.15 | 3.0 against 4.4 ms |
| Two homes that nobody leaves | 3.23 against 2.09 | 0.19 against 0.15 | 8.2 against 1.9 ms |

So homes would meet that row's goal, for four times the median latency. They are not built for it. The reference itself gave 2.0 to 2.1 in these nine rounds, against the table's 1.85.

## Further rows

The sweep starts from messages of 1 KiB, with 16 in flight on 64 connections. `lifetime` is the most requests on a connection. The agent misses its 0.02 cores where it pairs short connections or serves 1,000 processes.

| Work | Gain | p99 | The agent's cores | Over 0.2.0 |
|---|---|---|---|---|
| Go, length-prefixed RPC | 4.40 (3.51 to 6.29) | 0.20 | 0.002 | 1.24 |
| Go, net/rpc | 2.00 (1.83 to 2.52) | 0.77 | 0.001 | 1.08 |
| 64 B ping-pong by epoll | 45.73 (26.76 to 71.69) | 0.01 | 0.005 | 1.46 |
| `processes=1` | 35.98 (27.79 to 40.56) | 0.03 | 0.005 |  |
| `processes=10` | 3.56 (2.89 to 5.18) | 0.95 | 0.005 |  |
| `processes=100` | 1.77 (1.63 to 2.10) | 0.73 | 0.010 |  |
| `processes=1000` | 1.32 (1.14 to 1.38) | 1.27 | 0.158 |  |
| `threads=1` | 33.45 (16.45 to 40.47) | 0.04 | 0.005 |  |
| `threads=10` | 3.62 (3.14 to 4.41) | 0.34 | 0.003 |  |
| `threads=100` | 1.66 (1.61 to 1.73) | 0.70 | 0.005 |  |
| `threads=1000` | 2.79 (0.41 to 5.22) | 1.59 | 0.009 |  |
| `connections=10` | 14.16 (11.31 to 19.01) | 0.11 | 0.005 |  |
| `connections=100` | 14.82 (11.24 to 18.96) | 0.16 | 0.005 |  |
| `connections=1000` | 17.89 (14.97 to 21.35) | 0.13 | 0.005 |  |
| `connections=10000` | 12.08 (11.60 to 20.36) | 0.15 | 0.005 |  |
| `lifetime=1` | 1.00 (0.91 to 1.14) | 1.00 | 0.003 |  |
| `lifetime=10` | 0.95 (0.90 to 1.03) | 0.97 | 0.006 |  |
| `lifetime=30` | 0.85 (0.82 to 1.12) | 1.15 | 0.008 |  |
| `lifetime=100` | 2.37 (2.15 to 2.59) | 0.69 | 0.347 |  |
| `lifetime=300` | 4.74 (4.10 to 5.08) | 0.48 | 0.261 |  |
| `lifetime=1000` | 8.57 (7.03 to 9.02) | 0.32 | 0.183 |  |
| `size=1` | 29.10 (22.89 to 41.07) | 0.08 | 0.005 |  |
| `size=100` | 29.05 (23.92 to 48.98) | 0.02 | 0.005 |  |
| `size=10000` | 13.57 (13.25 to 19.36) | 0.12 | 0.004 |  |
| `size=100000` | 4.52 (3.46 to 5.57) | 0.39 | 0.005 |  |
| `size=1000000` | 2.94 (2.32 to 3.06) | 0.75 | 0.005 |  |
| `cores=1` | 6.47 (5.84 to 8.98) | 0.29 | 0.003 |  |
| `cores=2` | 13.15 (10.34 to 20.27) | 0.01 | 0.004 |  |
| `cores=4` | 14.48 (12.95 to 15.63) | 0.00 | 0.004 |  |
| `cores=8` | 13.22 (12.85 to 13.23) | 0.06 | 0.004 |  |
| checked stream with sendfile | 1.61 (1.14 to 1.83) | 0.75 | 0.006 | 0.95 |
