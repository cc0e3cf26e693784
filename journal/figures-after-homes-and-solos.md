# The figures after homes and solos

**These figures are of replaced designs.** Solos and vigils were removed before 0.5.0.

[Solos](go-on-one-thread.md), [homes for threads](homes-for-threaded-processes.md), [the pollers' lookout](pollers-beside-a-pipe.md) and the changes for dense hosts were each measured on a busy machine.
This entry measures them together on a machine that ran nothing else, against TCP and release 0.4.0 (88c8cce).

## Method

The method is that of [the last comparison](cost-of-the-lost-byte-fixes.md#method), with the options in [the manual](../docs/performance.md), and three rounds on fresh seeds. None is left out.
Commits 34fa60cc and f55ec474 each had a fresh KVM guest with 32 AMD EPYC cores. We did not record the seeds or the kernel's version. Four scenarios ran side by side, but `large` ran alone.
The cores waited 23 s in all for their host during the first round of `dense`, Larkspur's peaks and most meshes of 34fa60cc. They waited 16 s during the third round of `locality` and its neighbours,
2 to 13 s in `large`, and up to 7 s otherwise. Redis, nginx, sockmap and the meshes with turns were not run again.

## What it shows

- **Every mesh gains more than under 0.4.0,** in every round that had both.
- **Go's `net/http` fell from 2.31 to 1.67 between the two commits,** while gRPC's did not. [The change for programs that fan out](go-that-fans-out.md) lies between them and is the suspect.
  The machine and the neighbours differed too, and 0.4.0 did not run beside the later rounds, so that is not proved.
- **Wrong guess: overfilled homes cause the dense host's tail.** Without homes, p99 was lower in two rounds and higher in one, with the same median. Homes do raise the median latency, by 1.6 to 2.1 times.
- **Larkspur is behind 0.4.0 in two rounds of three** at 10%, at peak and at the heavy peak. The ranges overlap. Its shared memory at 40% has doubled.
- **The migrating shop's tail at 40% was long in both releases,** and worse now in two rounds. We did not trace the round with 22.6.
- **`large`, pairing and a restart are much better.** The streams are too noisy to rank, but for the checked writes, which gained in every round.

## Every round

| Work | Commit | Gain: 0.4.0 | Now | p99: 0.4.0 | Now |
|---|---|---|---|---|---|
| Larkspur at 10% | 34fa60cc | 2.98, 2.92, 1.76 | 2.36, 2.46, 1.82 | 0.88, 0.59, 0.93 | 0.57, 0.58, 0.85 |
| Larkspur at 40% | 34fa60cc | 3.16, 3.61, 2.86 | 3.55, 3.56, 2.95 | 0.47, 0.64, 1.05 | 0.39, 0.66, 0.95 |
| Larkspur at peak | 34fa60cc | 7.39, 6.94, 8.95 | 8.59, 6.04, 6.95 | 0.16, 0.19, 0.14 | 0.12, 0.19, 0.20 |
| Larkspur at peak, heavy mix | 34fa60cc | 4.33, 3.95, 4.56 | 3.90, 4.67, 4.49 | 0.25, 0.29, 0.29 | 0.33, 0.24, 0.26 |
| Go's `net/http` | 34fa60cc | 1.31, 1.31, 1.33 | 2.20, 2.31, 2.51 | 0.83, 0.53, 0.56 | 0.60, 0.54, 0.46 |
| Go's `net/http`, with quotas of half a core | 34fa60cc | 1.30, 1.32, 1.33 | 2.24, 2.18, 2.41 | 0.67, 0.65, 0.59 | 0.79, 0.79, 0.63 |
| gRPC in Go | 34fa60cc | 1.35, 1.13, 1.23 | 2.49, 2.13, 1.94 | 0.35, 0.55, 0.37 | 0.21, 0.23, 0.29 |
| Go, each behind an HAProxy | 34fa60cc | 1.17, 1.03, 1.46 | 1.70, 1.56, 1.80 | 1.26, 1.23, 0.57 | 0.91, 1.11, 0.55 |
| Java, with pools of blocking workers | 34fa60cc | 1.25, 1.38, 1.15 | 1.40, 1.71, 1.31 | 1.16, 0.90, 1.11 | 1.19, 0.65, 1.11 |
| Node | 34fa60cc | 1.09, 1.22, 1.17 | 1.35, 1.50, 1.52 | 1.35, 0.95, 8.77 | 1.04, 0.93, 1.10 |
| A polling thread for each connection, as in Thrift | 34fa60cc | 0.93, 0.89, 0.96 | 1.09, 1.12, 1.15 | 1.06, 1.36, 0.99 | 1.03, 1.18, 0.95 |
| A dense host at 40% | 34fa60cc | 1.01, 0.97, 1.31 | 0.92, 1.16, 1.41 | 5.74, 4.42, 4.70 | 12.3, 2.54, 2.00 |
| Go's `net/http` | f55ec474 |  | 2.08, 1.66, 1.67 |  | 0.30, 0.73, 0.56 |
| gRPC in Go | f55ec474 |  | 2.17, 2.69, 1.83 |  | 0.29, 0.21, 0.45 |
| Larkspur at 40%, with 160 services on 32 cores | f55ec474 | 1.95, 1.84, 1.81 | 2.97, 2.58, 2.95 | 0.36, 0.73, 0.76 | 0.30, 0.57, 0.59 |
| Larkspur at 40%, 85% local, migrating | f55ec474 | 1.57, 1.54, 1.63 | 1.71, 1.65, 1.50 | 1.16, 1.74, 4.96 | 1.09, 2.09, 22.6 |
| Larkspur at peak, 85% local, migrating | f55ec474 | 2.29, 2.23, 2.07 | 2.32, 2.16, 2.08 | 0.59, 0.61, 0.63 | 0.57, 0.53, 0.62 |
| One checked stream of 4 MiB writes | f55ec474 | 1.44, 1.63, 1.36 | 1.51, 2.08, 1.87 | 0.51, 0.50, 0.48 | 0.42, 0.46, 0.34 |
| One checked stream by `sendfile` | f55ec474 | 1.22, 1.04, 1.08 | 0.79, 0.90, 1.79 | 0.60, 0.83, 0.74 | 0.71, 0.60, 0.40 |
| iperf3 | f55ec474 | 0.79, 0.91, 1.78 | 0.85, 0.61, 1.49 |  |  |
| iperf3 with `sendfile` | f55ec474 | 0.96, 1.19, 1.28 | 1.03, 1.37, 1.12 |  |  |
| Larkspur at peak with no local peer | f55ec474 | 0.94, 0.98, 0.92 | 0.99, 1.02, 0.98 | 1.05, 0.88, 0.96 | 0.97, 0.87, 0.84 |
| A connection for each request, to nginx | f55ec474 | 0.90, 0.86, 0.90 | 0.93, 0.88, 0.88 | 1.06, 1.29, 1.15 | 0.91, 1.11, 1.42 |
| Connections of 1 to 20 requests, to a server that preforks | f55ec474 | 0.93, 0.92, 0.93 | 0.98, 0.93, 0.96 | 1.11, 1.12, 1.09 | 1.04, 1.11, 1.08 |
| The same, to one that forks for each | f55ec474 | 0.76, 0.77, 0.78 | 0.80, 0.86, 0.81 | 1.66, 1.76, 1.81 | 1.45, 1.49, 1.66 |

| Work | Commit | Percent on rings: 0.4.0 | Now | TCP's requests, or iperf3's GB, per CPU-second | TCP's p99, in µs |
|---|---|---|---|---|---|
| Larkspur at 10% | 34fa60cc | 98.7, 98.9, 98.6 | 100.0, 100.0, 100.0 | 702, 676, 977 | 1581, 1597, 1171 |
| Larkspur at 40% | 34fa60cc | 98.3, 98.4, 98.3 | 100.0, 100.0, 100.0 | 872, 805, 989 | 3719, 2638, 1810 |
| Larkspur at peak | 34fa60cc | 99.0, 99.0, 99.0 | 99.9, 99.9, 99.9 | 1157, 1302, 1292 | 47450, 38010, 36960 |
| Larkspur at peak, heavy mix | 34fa60cc | 97.9, 97.4, 97.8 | 99.1, 99.1, 99.2 | 1162, 1016, 1057 | 44300, 49020, 45350 |
| Go's `net/http` | 34fa60cc | 100.0, 100.0, 100.0 | 100.0, 100.0, 100.0 | 286, 280, 290 | 7111, 7635, 5997 |
| Go's `net/http`, with quotas of half a core | 34fa60cc | 100.0, 100.0, 100.0 | 100.0, 100.0, 100.0 | 303, 299, 318 | 4686, 4424, 4424 |
| gRPC in Go | 34fa60cc | 100.0, 100.0, 100.0 | 100.0, 100.0, 100.0 | 255, 280, 283 | 13960, 17170, 16320 |
| Go, each behind an HAProxy | 34fa60cc | 100.0, 100.0, 100.0 | 100.0, 100.0, 100.0 | 207, 200, 186 | 6914, 6717, 10030 |
| Java, with pools of blocking workers | 34fa60cc | 100.0, 100.0, 100.0 | 100.0, 100.0, 100.0 | 298, 294, 348 | 9896, 9372, 7176 |
| Node | 34fa60cc | 100.0, 100.0, 100.0 | 100.0, 100.0, 100.0 | 487, 448, 476 | 4620, 5276, 4751 |
| A polling thread for each connection, as in Thrift | 34fa60cc | 51.1, 51.9, 48.1 | 100.0, 100.0, 100.0 | 871, 898, 917 | 1991, 1597, 1614 |
| A dense host at 40% | 34fa60cc | 43.8, 43.4, 47.0 | 64.7, 66.1, 67.6 | 709, 599, 560 | 2114, 3129, 4047 |
| Go's `net/http` | f55ec474 |  | 100.0, 100.0, 100.0 | 312, 333, 322 | 7111, 8585, 7438 |
| gRPC in Go | f55ec474 |  | 100.0, 100.0, 100.0 | 320, 268, 324 | 9896, 10550, 7963 |
| Larkspur at 40%, with 160 services on 32 cores | f55ec474 | 91.8, 90.5, 89.7 | 99.8, 99.8, 99.9 | 814, 835, 805 | 4178, 1925, 1974 |
| Larkspur at 40%, 85% local, migrating | f55ec474 | 79.9, 81.1, 79.8 | 82.8, 83.1, 82.5 | 893, 843, 801 | 4047, 4047, 4145 |
| Larkspur at peak, 85% local, migrating | f55ec474 | 82.3, 82.3, 82.1 | 83.5, 83.7, 83.2 | 1360, 1258, 1306 | 66850, 77070, 68680 |
| One checked stream of 4 MiB writes | f55ec474 | 42.3, 59.5, 45.5 | 99.4, 99.7, 99.8 | 456, 472, 488 | 3359, 2703, 3785 |
| One checked stream by `sendfile` | f55ec474 | 98.9, 98.2, 99.3 | 99.4, 99.1, 99.8 | 516, 445, 493 | 2671, 3162, 2703 |
| iperf3 | f55ec474 | 50.5, 23.6, 7.0 | 96.8, 95.0, 92.8 | 2.74, 2.59, 1.48 |  |
| iperf3 with `sendfile` | f55ec474 | 49.3, 27.4, 46.9 | 18.0, 31.1, 65.7 | 2.81, 1.68, 1.65 |  |
| Larkspur at peak with no local peer | f55ec474 | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 | 1314, 1198, 1231 | 80220, 101200, 95940 |
| A connection for each request, to nginx | f55ec474 | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 | 6970, 6852, 6575 | 4047, 3981, 3949 |
| Connections of 1 to 20 requests, to a server that preforks | f55ec474 | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 | 21710, 20130, 21050 | 387, 412, 399 |
| The same, to one that forks for each | f55ec474 | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 | 9713, 9729, 9088 | 2245, 2146, 2277 |

| Mesh | Pinned TCP's gain | Its p99 |
|---|---|---|
| Go's `net/http` | 1.80, 1.76, 1.72 | 1.30, 1.28, 1.61 |
| Go's `net/http`, with quotas of half a core | 1.87, 1.88, 1.88 | 1.57, 1.50, 1.27 |
| gRPC in Go | 1.65, 1.67, 1.61 | 0.89, 1.08, 0.90 |
| Go, each behind an HAProxy | 1.30, 1.23, 1.51 | 3.62, 3.22, 1.51 |
| Java, with pools of blocking workers | 1.54, 1.44, 1.22 | 0.75, 4.00, 2.20 |
| Node | 1.05, 1.19, 1.09 | 1.40, 1.24, 1.68 |
| A polling thread for each connection, as in Thrift | 1.39, 1.38, 1.43 | 1.46, 1.73, 1.47 |

| Work | The agent's cores: 0.4.0 | Now | Shared MiB: 0.4.0 | Now |
|---|---|---|---|---|
| Larkspur at 10% | 0.020, 0.019, 0.019 | 0.014, 0.015, 0.016 | 79, 80, 81 | 132, 133, 134 |
| At 40% | 0.033, 0.032, 0.030 | 0.016, 0.016, 0.016 | 68, 67, 68 | 133, 134, 136 |
| At peak | 0.041, 0.045, 0.042 | 0.029, 0.038, 0.037 | 92, 91, 94 | 139, 141, 139 |
| At the heavy peak | 0.063, 0.088, 0.062 | 0.060, 0.050, 0.046 | 180, 180, 191 | 182, 181, 184 |
| `large` | 0.736, 0.831, 0.823 | 0.087, 0.090, 0.070 | 183, 183, 182 | 417, 444, 451 |
| `dense` | 0.363, 0.434, 0.405 | 0.394, 0.355, 0.343 | 203, 200, 200 | 508, 586, 587 |
| `dense` without homes | | 0.390, 0.302, 0.339 | | 498, 556, 587 |

| Figure | 0.4.0 | Now |
|---|---|---|
| `dense`: median latency over TCP's | 2.05, 1.89, 1.37 | 2.27, 1.58, 1.32 |
| `dense`: failed requests, where TCP had 1, 0, 0 | 2, 0, 0 | 1, 0, 1 |
| Without homes: gain | | 0.79, 1.16, 1.09 |
| Without homes: median latency | | 1.45, 0.74, 0.82 |
| Without homes: p99 | | 8.99, 1.87, 2.54 |
| Without homes: percent on rings | | 65.3, 66.6, 68.6 |
| Without homes: failed requests | | 5, 0, 0 |
| `pairing`: most in a second | 7124, 8936, 10040 | 33090, 27040, 28330 |
| A restart: the worst second's p99, in ms | 1904, 1552, 1787 | 57, 35, 72 |
| A restart: the lowest rate over TCP's peak | 0.69, 0.64, 0.66 | 1.50, 1.50, 1.49 |
| A restart: retries | 8437, 3772, 6009 | 0, 0, 0 |

| `dense-commands`, in ms | Each round's median | Its slowest try |
|---|---|---|
| `vm add` | 9, 10, 15 | 14, 119, 27 |
| `vm depart` | 28, 31, 31 | 32, 32, 33 |
| `status` | 99, 89, 76 | 105, 110, 110 |
| `ss` | 1942, 2068, 1894 | 2177, 2242, 2136 |
| The drain | 5238, 5518, 5423 | |

During the commands, the shop's p99 was 219, 179 and 144 ms, with 1, 2 and 19 retries, and one failure in the last round. During the drains it was 1,434, 1,770 and 1,451 ms, with 1,294, 1,809 and 1,292 retries.
