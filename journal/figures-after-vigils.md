# The figures after vigils

**These figures are of replaced designs.** Solos and vigils were removed before 0.5.0.

This measures [vigils](one-look-for-the-host.md), [trials for fan-outs](go-that-fans-out.md) and [threads born at home](threads-born-at-home.md) together, at commit 17374bc4.
There were three rounds of 4 s on fresh seeds, and none is left out. Each scenario had 8 cores of a KVM guest with 32, and four ran side by side. The cores waited 6, 40 and 20 s in all for their host in the three rounds.
Only Larkspur's peak had turns. A figure is over TCP's in the same round. All predate the [quicker leaving](threads-born-at-home.md#a-neighbour-that-comes-and-goes) of threaded processes.

| Work | Gain | p99 | Beside it |
|---|---|---|---|
| `go-mesh` at 40% | 2.55, 2.24, 2.69 | 0.49, 0.87, 0.43 | |
| With quotas of half a core | 2.36, 2.66, 2.84 | 0.88, 0.21, 0.27 | |
| At peak | 2.17, 1.93, 2.01 | 0.61, 0.70, 0.63 | |
| `grpc-mesh` at 40% | 2.35, 2.31, 2.43 | 0.20, 0.24, 0.21 | |
| `sidecar-mesh` at 40% | 1.98, 1.77, 1.92 | 0.40, 0.75, 0.46 | |
| `jvm-mesh` at 40% | 1.56, 1.38, 1.39 | 0.70, 0.71, 0.87 | Pinned TCP: 1.40, 1.38, 1.44 |
| At peak | 1.70, 1.57, 1.88 | 0.55, 0.68, 0.57 | Pinned TCP: 1.32, 1.37, 1.59 |
| `thread-mesh` at 40% | 1.59, 1.46, 1.60 | 1.19, 1.43, 0.88 | Pinned TCP: 1.44, 1.46, 1.38 |
| With quotas | 1.36, 1.44, 1.49 | 2.25, 1.05, 1.09 | |
| At peak | 1.42, 1.10, 1.15 | 0.66, 0.88, 0.86 | Pinned TCP: 1.31, 1.29, 1.43 |
| Larkspur at 10% | 2.48, 2.23, 2.12 | 0.51, 0.64, 0.69 | 0.4.0: 2.60, 3.74, 2.06 |
| At 40% | 3.00, 3.14, 2.44 | 0.64, 0.22, 3.13 | 0.4.0: 2.75, 3.06, 2.61 |
| At peak | 6.52, 6.50, 7.60 | 0.26, 0.33, 0.16 | 0.4.0: 7.15, 6.55, 6.50 |
| At 40% beside batch jobs, for 2 s | 1.81, 1.78, 2.02 | 0.05, 0.02, 0.05 | |
| At 40%, in the third second of a cold start | 2.18, 2.00, 1.63 | | |
| In the next four | 2.32, 2.41, 2.15 | 2.02, 1.38, 2.31 | |

- **Larkspur at 10%:** 0.4.0's one far better round ended with a single home, and had 1.5 times our p99. With three homes each, the two are within 5%.
- **Polling threads at peak** lost to pinned TCP in the two rounds in which 0.3 cores were stolen from them. On 6 cores they were away from home at three reviews in ten, but forbidding that gained nothing.
- **Larkspur misses the aim for a cold start,** which is a tenth. It is still pairing its 12,000 connections. In a run on 6 cores, the agent then took 0.16 of 1.4 cores, and 4% of the bytes were still on TCP.
  The meshes of Go and of polling threads meet it: in two runs each, their third second was within 6% of their seventh and eighth.

These are single rounds on 6 shared cores.

| | Gain at 40% | p99 | Gain at peak | p99 |
|---|---|---|---|---|
| hotelReservation, one path after the other | 1.31 | 0.70 | 1.25 | 0.75 |
| socialNetwork, in ten turns | 1.02 | 1.19 | 1.01 | 0.97 |
