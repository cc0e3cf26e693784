# What the lost-byte fixes cost

This compares release 0.4.0 (88c8cce) with 445d9609. **It does not show the fixes' cost alone:** it includes the tuning that landed beside them, which is [the writer's wait](waiting-for-the-reader.md)
and [parallel pairing](broker-and-local.md). Either may hide a cost, or be one.
[The backstop](backstop.md#what-it-costs) was not attached, so only the guest's side of it is counted.

## Method

The machine was a KVM guest with 32 AMD EPYC cores and Linux 6.18. Each round was the new code's

    nearwire bench SCENARIO --variant old=BUILD_OF_0.4.0 --rounds 1 --cpus CPUS --json

with the options in [the manual](../docs/performance.md). So both releases had the same programs, seed and TCP to compare with, in shuffled order. Larkspur's first three rows have six rounds, and the others three. None is left out.

Four scenarios ran side by side on separate sets of 8 cores, so that all would fit in a quarter of an hour. They shared caches, memory bandwidth and the kernel's locks, and a path's neighbours
changed from one trial to the next. So 0.4.0's figures here are not those of [its own manual](figures-of-earlier-releases.md), and only the two columns may be compared.
In the second of the six batches, which has the first round of `locality`, gRPC, Node, threads, `pairing` and `short`, the cores waited 49 s in all for their host. In the others they waited 1 to 11 s.

## Medians and ranges of the first set

| Work | Gain: 0.4.0 | Now | p99: 0.4.0 | Now |
|---|---|---|---|---|
| Larkspur at 10% | 2.12 (1.85–2.38) | 2.14 (1.47–2.66) | 0.83 (0.73–41.0) | 0.78 (0.71–10.4) |
| Larkspur at 40% | 2.92 (2.50–3.18) | 2.94 (2.72–3.37) | 0.78 (0.45–2.78) | 0.67 (0.51–1.04) |
| Larkspur at peak | 7.18 (6.40–8.20) | 6.27 (5.52–7.57) | 0.15 (0.12–0.19) | 0.18 (0.14–0.23) |
| Larkspur at peak, heavy mix | 4.42 (4.37–4.45) | 4.26 (4.02–4.27) | 0.23 (0.22–0.23) | 0.27 (0.25–0.30) |
| Larkspur at 40%, 85% local, migrating | 1.72 (1.67–1.97) | 1.67 (1.57–1.70) | 1.02 (0.71–1.21) | 1.08 (1.06–1.39) |
| Larkspur at peak, 85% local, migrating | 2.23 (2.15–2.32) | 2.06 (1.80–2.15) | 0.58 (0.57–0.59) | 0.59 (0.58–0.85) |
| `go-mesh` at 40% | 1.34 (1.34–1.39) | 1.36 (1.29–1.36) | 0.41 (0.40–0.49) | 0.40 (0.34–0.44) |
| `grpc-mesh` at 40% | 1.25 (1.22–1.26) | 1.25 (1.24–1.26) | 0.42 (0.38–0.45) | 0.37 (0.35–0.46) |
| `jvm-mesh` at 40% | 1.30 (1.27–1.39) | 1.27 (1.15–1.30) | 2.53 (2.50–3.29) | 2.99 (2.78–4.35) |
| `node-mesh` at 40% | 1.47 (1.32–1.51) | 1.37 (1.32–1.43) | 13.9 (6.60–19.1) | 12.2 (11.0–17.5) |
| `thread-mesh` at 40% | 0.89 (0.88–0.90) | 0.86 (0.85–0.89) | 1.59 (1.58–2.12) | 1.78 (1.58–3.85) |
| Redis | 8.43 (7.17–9.55) | 9.29 (8.34–9.97) | 0.14 (0.12–0.17) | 0.12 (0.11–0.12) |
| nginx, with 1.5 KB files | 3.50 (2.88–3.57) | 3.44 (2.94–3.95) | 0.24 (0.22–0.26) | 0.24 (0.21–0.29) |
| One checked stream of 4 MiB writes | 1.24 (0.92–1.49) | 1.52 (1.43–1.68) | 0.97 (0.42–1.39) | 0.54 (0.43–1.22) |
| The same by `sendfile` | 1.02 (0.99–1.23) | 1.10 (0.85–1.45) | 0.65 (0.56–0.65) | 0.63 (0.59–0.68) |
| iperf3 | 1.02 (0.78–1.95) | 0.98 (0.88–1.93) |  |  |
| iperf3 with `sendfile` | 0.85 (0.73–1.11) | 0.83 (0.69–1.51) |  |  |
| A dense host at 40% | 1.19 (1.00–1.24) | 1.07 (0.95–1.13) | 2.68 (2.67–42.6) | 3.52 (3.00–6.77) |
| Larkspur at peak with no local peer | 0.99 (0.97–1.01) | 0.98 (0.96–0.99) | 1.09 (0.90–1.12) | 1.05 (0.95–1.12) |
| A connection for each request, to nginx | 0.86 (0.86–0.89) | 0.88 (0.86–0.92) | 1.14 (0.96–1.25) | 0.99 (0.93–1.05) |
| Connections of 1 to 20 requests, to a server that preforks | 0.92 (0.91–0.92) | 0.94 (0.93–0.94) | 1.11 (1.10–1.12) | 1.10 (1.07–1.10) |
| To one that forks for each | 0.73 (0.72–0.77) | 0.75 (0.75–0.77) | 1.78 (1.67–1.91) | 1.61 (1.52–1.76) |

## What it shows

- **Larkspur at peak looked slower, but [a second set](#a-second-set) did not repeat that.** Here the new code was lower in all six rounds, by 1% to 33%, and its median is 13% lower. The heavy mix lost 4% and the migrating shop 8% at their peaks, each in all three rounds.
  Those two were not run again.
- **No cost shows at 40%.** The new code was ahead in all six rounds, by up to 12%, with 99.9% of the bytes on rings against 98.1%. At 10% the medians are level, and each release had rounds with a long tail.
- **The dense host is no better, and may be worse.** More of its bytes are on rings, but in two of three rounds the agent took 0.54 to 0.59 cores against 0.31 to 0.33, and the gain was lower. [Parallel pairing](broker-and-local.md#what-it-costs) is known to cost more when offers trickle in.
- **Pairing is three times as fast** when all connections are busy at once.
- **A checked stream stays on rings,** and gains more in two rounds of three. iperf3 is within its noise.
- **The meshes and the work that rings cannot help have hardly moved.** Node's and Java's long tails are in both releases, and [turns are unfair to homes](measuring-what-users-run.md#making-them-steady). The second set has them without turns.

## A second set

**Wrong guess:** we blamed the writer's wait for the peak, since it had raised the bytes on rings from 99.0% to 99.6%. So a fresh guest of the same kind ran twelve more rounds, in two groups side by side,
with a third build whose `reader_makes_room` always says no.

| Larkspur at peak | Gain | Each round's | Each round's p99 |
|---|---|---|---|
| 0.4.0 | 6.65 (4.97–7.54) | 5.81, 6.54, 6.67, 6.51, 7.10, 6.63, 4.97, 7.19, 6.74, 5.90, 6.98, 7.54 | 0.17, 0.16, 0.20, 0.17, 0.22, 0.18, 0.24, 0.14, 0.17, 0.21, 0.19, 0.19 |
| Now | 6.75 (5.03–7.63) | 5.29, 6.96, 7.59, 6.11, 7.46, 7.63, 5.03, 6.48, 7.34, 5.42, 7.00, 6.53 | 0.21, 0.17, 0.16, 0.34, 0.19, 0.19, 0.24, 0.17, 0.18, 0.28, 0.18, 0.22 |
| Now, without the wait | 6.48 (4.77–7.26) | 5.48, 7.21, 6.19, 6.74, 6.64, 7.26, 4.77, 6.33, 6.82, 5.38, 6.32, 7.21 | 0.19, 0.23, 0.20, 0.20, 0.20, 0.17, 0.22, 0.21, 0.20, 0.26, 0.22, 0.19 |

The new code was ahead in 7 of the twelve. Over all 18 rounds it has 6.41 (5.03–7.63) against 6.71 (4.97–8.20), and the manual gives that. The median of the rounds' own ratios is 0.95, so a cost of about 5% is likely. [Another comparison](looking-for-the-cost-at-peak.md) looks for its causes.

The other two groups ran the new code's meshes with `--turns 0`. Their long tails went, so those come from a load that stops and starts. Real loads do that too.

| Mesh at 40% | Gain | p99 |
|---|---|---|
| Node | 1.30, 1.42, 1.42 | 1.08, 1.16, 0.81 |
| Java | 1.37, 1.22, 1.20 | 0.89, 1.03, 1.06 |

## Every round of the first set

| Work | Gain: 0.4.0 | Now | p99: 0.4.0 | Now |
|---|---|---|---|---|
| Larkspur at 10% | 1.85, 2.38, 2.07, 2.01, 2.18, 2.33 | 1.47, 2.40, 1.66, 2.32, 1.96, 2.66 | 1.00, 0.73, 41.0, 0.79, 0.86, 0.80 | 10.4, 0.74, 3.61, 0.71, 0.74, 0.83 |
| Larkspur at 40% | 2.58, 2.80, 2.50, 3.05, 3.18, 3.03 | 2.72, 2.81, 2.79, 3.20, 3.37, 3.06 | 1.03, 0.45, 0.91, 0.64, 2.78, 0.64 | 1.04, 0.51, 0.71, 0.63, 0.78, 0.62 |
| Larkspur at peak | 7.02, 6.52, 8.18, 6.40, 8.20, 7.35 | 6.27, 6.27, 7.57, 6.33, 5.52, 5.84 | 0.14, 0.18, 0.15, 0.19, 0.12, 0.14 | 0.15, 0.22, 0.14, 0.17, 0.23, 0.19 |
| Larkspur at peak, heavy mix | 4.37, 4.42, 4.45 | 4.02, 4.26, 4.27 | 0.22, 0.23, 0.23 | 0.30, 0.25, 0.27 |
| Larkspur at 40%, 85% local, migrating | 1.72, 1.67, 1.97 | 1.57, 1.67, 1.70 | 0.71, 1.21, 1.02 | 1.39, 1.08, 1.06 |
| Larkspur at peak, 85% local, migrating | 2.15, 2.23, 2.32 | 1.80, 2.06, 2.15 | 0.57, 0.59, 0.58 | 0.85, 0.59, 0.58 |
| `go-mesh` at 40% | 1.34, 1.34, 1.39 | 1.36, 1.29, 1.36 | 0.40, 0.49, 0.41 | 0.44, 0.40, 0.34 |
| `grpc-mesh` at 40% | 1.22, 1.25, 1.26 | 1.24, 1.26, 1.25 | 0.45, 0.38, 0.42 | 0.46, 0.35, 0.37 |
| `jvm-mesh` at 40% | 1.30, 1.27, 1.39 | 1.15, 1.30, 1.27 | 2.50, 3.29, 2.53 | 2.99, 2.78, 4.35 |
| `node-mesh` at 40% | 1.47, 1.51, 1.32 | 1.43, 1.37, 1.32 | 6.60, 13.9, 19.1 | 12.2, 17.5, 11.0 |
| `thread-mesh` at 40% | 0.88, 0.89, 0.90 | 0.86, 0.89, 0.85 | 2.12, 1.58, 1.59 | 1.58, 1.78, 3.85 |
| Redis | 7.17, 9.55, 8.43 | 8.34, 9.97, 9.29 | 0.17, 0.12, 0.14 | 0.12, 0.11, 0.12 |
| nginx, with 1.5 KB files | 2.88, 3.50, 3.57 | 2.94, 3.44, 3.95 | 0.22, 0.26, 0.24 | 0.24, 0.29, 0.21 |
| One checked stream of 4 MiB writes | 1.24, 1.49, 0.92 | 1.52, 1.43, 1.68 | 0.97, 0.42, 1.39 | 1.22, 0.43, 0.54 |
| The same by `sendfile` | 1.02, 0.99, 1.23 | 1.45, 0.85, 1.10 | 0.65, 0.65, 0.56 | 0.63, 0.68, 0.59 |
| iperf3 | 1.95, 1.02, 0.78 | 1.93, 0.98, 0.88 |  |  |
| iperf3 with `sendfile` | 0.85, 0.73, 1.11 | 0.83, 0.69, 1.51 |  |  |
| A dense host at 40% | 1.00, 1.24, 1.19 | 1.13, 0.95, 1.07 | 42.6, 2.67, 2.68 | 3.52, 6.77, 3.00 |
| Larkspur at peak with no local peer | 1.01, 0.97, 0.99 | 0.99, 0.96, 0.98 | 0.90, 1.09, 1.12 | 0.95, 1.05, 1.12 |
| A connection for each request, to nginx | 0.89, 0.86, 0.86 | 0.92, 0.86, 0.88 | 1.14, 0.96, 1.25 | 0.93, 0.99, 1.05 |
| Connections of 1 to 20 requests, to a server that preforks | 0.92, 0.92, 0.91 | 0.93, 0.94, 0.94 | 1.12, 1.10, 1.11 | 1.10, 1.07, 1.10 |
| To one that forks for each | 0.77, 0.72, 0.73 | 0.77, 0.75, 0.75 | 1.67, 1.78, 1.91 | 1.61, 1.76, 1.52 |

| Work | Percent on rings: 0.4.0 | Now | TCP's requests, or iperf3's GB, per CPU-second | TCP's p99, in µs |
|---|---|---|---|---|
| Larkspur at 10% | 98.7, 99.3, 99.1, 99.2, 99.0, 98.8 | 99.9, 99.9, 99.9, 100.0, 100.0, 100.0 | 773, 673, 619, 777, 710, 662 | 1466, 2073, 1827, 1466, 1499, 1679 |
| Larkspur at 40% | 98.1, 98.1, 98.1, 98.1, 98.6, 98.2 | 100.0, 99.9, 100.0, 99.9, 99.9, 99.9 | 980, 905, 870, 818, 901, 822 | 2245, 6259, 2310, 3457, 2040, 3883 |
| Larkspur at peak | 99.0, 99.0, 99.0, 99.0, 99.0, 99.0 | 99.6, 99.6, 99.6, 99.6, 99.6, 99.7 | 1323, 1356, 1238, 1455, 1450, 1328 | 42730, 32900, 44300, 36960, 39580, 41160 |
| Larkspur at peak, heavy mix | 98.0, 98.3, 98.4 | 98.6, 98.8, 98.8 | 1195, 1152, 1170 | 45350, 45880, 44300 |
| Larkspur at 40%, 85% local, migrating | 81.2, 81.4, 81.2 | 82.6, 83.3, 82.7 | 778, 827, 768 | 5865, 2933, 3785 |
| Larkspur at peak, 85% local, migrating | 82.1, 82.5, 82.3 | 82.0, 83.0, 82.7 | 1214, 1284, 1295 | 77070, 66850, 68680 |
| `go-mesh` at 40% | 100.0, 100.0, 100.0 | 100.0, 100.0, 100.0 | 338, 341, 312 | 7569, 8978, 10810 |
| `grpc-mesh` at 40% | 100.0, 100.0, 100.0 | 100.0, 100.0, 100.0 | 264, 280, 282 | 17960, 14750, 15270 |
| `jvm-mesh` at 40% | 100.0, 100.0, 100.0 | 100.0, 100.0, 100.0 | 360, 319, 340 | 8454, 9765, 8978 |
| `node-mesh` at 40% | 100.0, 100.0, 100.0 | 100.0, 99.9, 100.0 | 411, 490, 498 | 8454, 6390, 5014 |
| `thread-mesh` at 40% | 52.0, 57.9, 54.8 | 52.1, 57.1, 50.8 | 868, 999, 940 | 2023, 1647, 1761 |
| Redis | 100.0, 100.0, 100.0 | 100.0, 100.0, 100.0 | 57250, 48670, 56940 | 848, 905, 766 |
| nginx, with 1.5 KB files | 100.0, 100.0, 100.0 | 100.0, 100.0, 100.0 | 20600, 20410, 17450 | 1139, 872, 1090 |
| One checked stream of 4 MiB writes | 58.9, 57.1, 68.8 | 99.7, 99.9, 99.9 | 602, 645, 855 | 1417, 2736, 946 |
| The same by `sendfile` | 99.5, 99.3, 99.5 | 99.7, 99.6, 99.6 | 459, 512, 580 | 2671, 2671, 2867 |
| iperf3 | 40.7, 11.5, 27.4 | 99.1, 99.6, 88.6 | 1.27, 2.18, 2.63 |  |
| iperf3 with `sendfile` | 44.9, 52.8, 65.3 | 51.6, 37.1, 5.8 | 2.81, 3.45, 2.38 |  |
| A dense host at 40% | 42.8, 45.2, 47.2 | 53.3, 52.9, 54.2 | 600, 608, 594 | 4948, 3850, 3785 |
| Larkspur at peak with no local peer | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 | 1582, 1651, 1504 | 65800, 59510, 62130 |
| A connection for each request, to nginx | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 | 6806, 7346, 6882 | 4227, 4227, 3654 |
| Connections of 1 to 20 requests, to a server that preforks | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 | 21420, 21600, 20290 | 391, 399, 420 |
| To one that forks for each | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 | 8959, 10760, 9976 | 2408, 1925, 2277 |

| Work | The agent's cores: 0.4.0 | Now | Shared MiB: 0.4.0 | Now |
|---|---|---|---|---|
| Larkspur at 10% | 0.021, 0.022, 0.019, 0.018, 0.021, 0.021 | 0.020, 0.018, 0.018, 0.022, 0.017, 0.021 | 76, 74, 71, 82, 84, 79 | 80, 78, 73, 84, 78, 83 |
| Larkspur at 40% | 0.031, 0.035, 0.034, 0.034, 0.025, 0.033 | 0.028, 0.026, 0.021, 0.023, 0.023, 0.026 | 66, 66, 64, 68, 68, 68 | 71, 66, 66, 71, 66, 72 |
| Larkspur at peak | 0.039, 0.045, 0.042, 0.045, 0.047, 0.039 | 0.039, 0.043, 0.038, 0.032, 0.043, 0.043 | 92, 94, 92, 93, 94, 92 | 95, 96, 95, 92, 91, 93 |
| Larkspur at peak, heavy mix | 0.087, 0.073, 0.060 | 0.070, 0.081, 0.069 | 186, 183, 190 | 180, 187, 184 |
| A dense host at 40% | 0.628, 0.305, 0.327 | 0.549, 0.594, 0.542 | 200, 191, 198 | 196, 190, 200 |

| Work | Sockmap's gain | Its p99 | Pinned TCP's gain | Its p99 |
|---|---|---|---|---|
| Larkspur at 10% | 1.40, 1.53, 1.84, 1.46, 1.31, 1.75 | 0.68, 1.11, 0.44, 0.65, 0.74, 0.50 |  |  |
| Larkspur at 40% | 1.34, 1.42, 1.69, 1.58, 1.47, 1.66 | 0.97, 0.96, 0.40, 0.36, 0.56, 0.28 |  |  |
| Larkspur at peak | 1.85, 1.79, 2.00, 1.75, 1.66, 1.82 | 0.56, 0.71, 0.55, 0.59, 0.60, 0.57 |  |  |
| `go-mesh` at 40% |  |  | 1.66, 1.65, 1.88 | 1.50, 1.57, 1.06 |
| `grpc-mesh` at 40% |  |  | 1.57, 1.60, 1.57 | 0.73, 0.86, 1.01 |
| `jvm-mesh` at 40% |  |  | 1.40, 1.46, 1.44 | 1.43, 2.75, 1.86 |
| `node-mesh` at 40% |  |  | 1.17, 1.15, 1.08 | 1.16, 1.43, 1.46 |
| `thread-mesh` at 40% |  |  | 1.40, 1.40, 1.38 | 1.72, 1.70, 2.17 |

| Most pairings in a second | 0.4.0 | Now |
|---|---|---|
| `pairing` | 6777, 8417, 8908 | 21300, 24640, 24600 |
| `dense` | 5118, 4778, 3671 | 5102, 5348, 6260 |

## The scripts that found them, run again

A model that tested 0.4.0 had written seven scripts of its own, which are not in this repository. We ran them on commit `ab6dd0f8`, three times in a row, on two busy cores.

| Script | Linux 7.3 | Debian's 6.1, under emulation |
|---|---|---|
| A map that redirects sends | 3 right | 3 right: none of 204 streams was damaged |
| A tracer that adds a header | 3 right | No verdict in two runs on a slightly earlier build, since its 240,000 requests outlast its own time limit there. A copy with 3,200 requests and longer limits: 3 right |
| nginx's `send_timeout`, an unseen `close`, the chart on containerd 2.3, a pod's tenant under CRI-O, and a restore by CRIU 4.2.1 | 3 right each | Not run |

On 6.1 that copy still shows 0.4.0's fault, with three answers of 400. The third round there had the backstop attached, which caught no call.
