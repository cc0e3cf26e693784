# The figures of 0.6.0

This entry times the release, at commit 19b2fe27, against TCP, sockmap, 0.5.0 (940fafa2) and the baseline (bfc806d). The gain is verified requests per CPU-second over TCP's, and p99 is over TCP's too.

**Most goals are missed.** Against 0.5.0, the dense host, the stock shop, Go, gRPC and large files gain more, and Node's tail is far shorter. Larkspur's gain is about the same. Short connections and migration cost more.

## Method

A KVM guest with 32 AMD EPYC cores ran nothing else. It made three passes through all of the scenarios, and no run is left out or was repeated. Each run was:

    taskset -c CORES nearwire bench SCENARIO --rounds 1 --paths tcp,sockmap,nearwire --json \
        --variant O=BUILD_OF_940fafa2 --variant B=BUILD_OF_bfc806d

So all paths and releases of a run had the benchmark of 19b2fe27, one fresh seed, default settings and a cold start, in shuffled order. The seeds were not kept.
TCP went over veth pairs and a bridge, with an MTU of 1500. An empty cell below is a path or a release that was not run. `tests/bench/packages.txt` lists the packages that the scenarios need.

| Work | Scenario | It ran |
|---|---|---|
| Larkspur at 40% | `load --load 40` | Alone, on 8 cores |
| The dense host | `dense --load 40 --tcp-peak 6500 --seconds 6` | Alone, on 8 cores |
| The stock shop | `stock --only whole --seconds 6 --warmup 8` | Alone, on 8 cores |
| 85% local, migrating | `load --load 40 --local-share 0.85 --migrations 60 --seconds 6` | Alone, as two hosts of 8 cores |
| The curve | `curve --load 5,10,25,40,60,75,90,150,250,400,600` | In the first group |
| The stock shop, agent drained | `stock --only drained --seconds 6 --warmup 8` | In the first group |
| 110 VMs of one worker | `load --load 40 --vms 110 --connections 50000 --warmup 9` | In the first group |
| The chain of six | `chain --load 40` | In the first group |
| Larkspur at 10% | `load --load 10` | In the first group |
| Larkspur and the heavy mix at peak | `peak`, `peak --mix heavy` | In the first group |
| 24 workers | `dense --workers 24 --connections 120000 --load 40 --tcp-peak 4000 --seconds 6` | In the second group |
| The dense host again, and at peak | `dense --tcp-peak 6500 --seconds 5 --warmup 12` | In the second group |
| Its commands, and all VMs leaving | `dense-commands --tcp-peak 6500 --seconds 5` | In the second group |
| The meshes | `node-mesh`, `jvm-mesh`, `go-mesh` and `grpc-mesh`, with `--load 40 --quota 0` | In the second group |
| Short connections, at peak | `short`, `connect --only nginx` | In the second group |
| Large files and Redis, at peak | `sendfile --only nginx`, `redis` | In the second group |

- **A group ran four scenarios side by side,** each on 8 cores of its own. They shared caches and memory, and their neighbours changed during a run, so their figures are noisier. Larkspur's p99 at 10% ranges from 0.71 to 2.94.
- **The dense hosts' peaks on TCP were given, and not measured.** So their 40% is 2,600 requests a second, or 1,600 with 24 workers. Every other load is a share of a peak that the run measured.
- A row at peak is a closed loop, in which each path runs as fast as it can.
- The VMs that left the dense host went to another host on the same 8 cores.
- `redis-benchmark` checks no answers and gives us no p99. Every other client checks its answers, and none was wrong.
- Over 0.05 cores were stolen in three rows, all in the first pass: 0.11 from the chain at peak, 0.09 from `fork` for each, and 0.06 from the drained shop.
- Requests failed only at the dense host's peak: 1, 1 and 66 on 0.6.0, against 0, 0 and 55 on TCP. Failures on the other paths were not recorded.

## Where 0.6.0 is worse than TCP

These are medians.

- **It costs more CPU time** with short connections (gains of 0.71 to 0.90), with 24 workers a VM (0.86), while all VMs leave a dense host (0.80), and with a drained agent (0.96). So does the dense host's third second (0.78).
- **Its tail is far longer** while all VMs leave (47.4) and with 24 workers (9.36).
- **Its tail is about twice as long** for the JVM (2.59), Larkspur at 10% (2.19), Node (1.92) and the dense host during commands (1.90).
- Its tail is also longer under migration (1.61), for the chain at 40% (1.37, and once 6.29), the dense host (1.35), the stock shop (1.32) and short connections (1.09 to 1.71). Larkspur at 40%, the drained shop and large files are within 4% of TCP's.
- On 4 cores, the host with 24 workers [collapsed where TCP did not](a-crowd-of-quiet-workers.md#what-stands-in-the-way). That was not run again here.

**Sockmap gains as much or more** on the dense host at 40%, the stock shop, Node, 24 workers and all short connections. At 40% and below its tail is shorter than ours in every row but those of Go and gRPC.

## Where 0.6.0 is worse than 0.5.0

The table has every row in which 0.6.0 was worse in at least two of the three runs, with the two medians. Those that lost all three are bold. Two of three is well within chance. None of these was traced.

| Work | A lower gain | A longer tail |
|---|---|---|
| Larkspur at 10% | | 2.19 against 1.27, in 2 of 3 |
| The heavy mix at peak | 3.74 against 4.21, in 2 of 3 | 0.30 against 0.27, in 2 of 3 |
| 85% local, migrating | **2.00 against 2.20, in 3 of 3** | |
| 24 workers | 0.86 against 0.83, in 2 of 3 | **9.36 against 3.31, in 3 of 3** |
| The stock shop | | 1.32 against 1.25, in 2 of 3 |
| The stock shop, agent drained | **0.96 against 0.98, in 3 of 3** | **1.02 against 0.89, in 3 of 3** |
| The chain of six at 40% | **1.49 against 1.51, in 3 of 3** | 1.37 against 1.01, in 2 of 3 |
| Go's mesh | | 0.35 against 0.34, in 2 of 3 |
| gRPC's mesh | | 0.41 against 0.39, in 2 of 3 |
| The JVM's mesh | | 2.59 against 1.04, in 2 of 3 |
| Node's mesh | 1.16 against 1.22, in 2 of 3 | |
| Redis at peak | | 0.11 against 0.11, in 2 of 3 |
| Redis with `redis-benchmark` | 12.3 against 14.3, in 2 of 3 | |
| One request a connection | **0.86 against 1.00, in 3 of 3** | |
| 1 to 20 requests, prefork | **0.90 against 0.95, in 3 of 3** | **1.14 against 1.07, in 3 of 3** |
| The same, passed descriptors | 0.89 against 1.01, in 2 of 3 | **1.34 against 1.14, in 3 of 3** |

Of the bold ones, the largest are the tail with 24 workers, the gain with one request a connection, and the gain under migration. An earlier single round had put one request a connection [at 0.95](short-connections.md#where-it-stands), which these runs do not bear out.
The baseline still has the shorter tail on Larkspur at 40%, 0.47 against 1.02, with half of the gain.

## The goals

Each verdict is by the median.

### Rings from a connection's birth

| Work | Goal | Measured | Verdict |
|---|---|---|---|
| The dense host at 40% | A gain of 1.6 | 1.27 | Missed |
| | 1.2 times sockmap's gain | 0.99, 0.87 and 0.95 times | Missed |
| | A p99 of 1.0 | 1.35 | Missed |
| The dense host at peak | A gain of 2.4 | 2.45, with one run at 2.23 | **Met** |
| 24 workers at 40% | A gain of 1.5, and ahead of sockmap | 0.86, against 1.18 | Missed |
| | A p99 of 1.0 | 9.36 | Missed |
| 24 workers at peak | A gain of 1.9 | [Earlier rounds](a-crowd-of-quiet-workers.md#what-each-attempt-gained) had 1.10 and 0.87 | Not run here |
| 2 to 20 requests a connection | A gain of 1.3 at peak | 0.90, with 1 to 20 requests | Missed |
| | A gain of 1.2 and a p99 of 1.0 at 40% | At peak, p99 is 1.14 | Not run at 40% |
| One request a connection | A gain of 0.98 at peak | 0.86 | Missed |
| | A gain of 0.98 and a p99 of 1.05 at 40% | At peak, p99 is 1.09 | Not run at 40% |
| Both dense hosts | 97% on rings from the first second | 95% of bytes after 10 s and 99% later. None with 24 workers | Missed |
| | 400 MiB of shared memory | At most 299, and 22 with 24 workers | **Met** |
| | 0.1 cores for the agent | 0.16, and 0.24 with 24 workers | Missed |
| Larkspur's 40 VMs | 256 MiB of shared memory | At most 197 | **Met** |
| All VMs leave a dense host | A p99 of 2 | 47.4 | Missed |
| Forks beside 10,000 connections | 0.95 of TCP's rate | [Their entry](costs-of-forks-and-threads.md) has figures | Not run here |
| A process that has had 4,000 threads | Sockets that open and close no more slowly | The same entry | Not run here |
| A reload | A linear cost | [Earlier rounds](a-crowd-of-quiet-workers.md#the-other-goals) met it | Not run here |

### Never worse than TCP

| Work | Goal for the gain | Measured | Verdict | Goal for p99 | Measured | Verdict |
|---|---|---|---|---|---|---|
| Larkspur at 40% | 2.8 | 3.02, which is 1.8 times sockmap's | **Met** | 0.9 | 1.02 | Missed |
| At 10% | 2.0 | 1.55 | Missed | 1.0 | 2.19 | Missed |
| 85% local, migrating | 1.9 | 2.00 | **Met** | 1.0 | 1.61 | Missed |
| At peak | No fall | 7.22, against 7.26 for 0.5.0, and ahead in two runs | **Met,** within the noise | 0.3 | 0.18 | **Met** |
| The heavy mix at peak | 4.5 | 3.74 | Missed | 0.3 | 0.301 | Just missed |
| | 97% on rings | 99% | **Met** | | | |
| Go's mesh | 1.7 | 1.60 | Missed | 1.0 | 0.35 | **Met** |
| gRPC's mesh | 1.7 | 1.50 | Missed | 1.0 | 0.41 | **Met** |
| Node's mesh | 1.3 | 1.16 | Missed | 1.0 | 1.92 | Missed |
| The JVM's mesh | 1.15 | 1.29 | **Met** | 1.0 | 2.59 | Missed |
| The stock shop | 1.15 | 1.12 | Missed | 1.1 | 1.32 | Missed |
| Its Go and sidecar chains | 1.3 | | Not run | 1.1 | | Not run |
| That shop, drained | 0.98 | 0.96 | Missed | 1.05 | 1.02 | **Met** |
| That shop with no local peer | 0.98 | | Not run | 1.05 | | Not run |
| A process for each connection | 0.95 | 0.78, or 0.71 with `exec` | Missed | 1.1 | 1.71, or 1.48 | Missed |
| nginx's large files | 1.0 | 1.04 | **Met** | 1.1 | 1.04 | **Met** |

Placement must also hold under quotas, on 4 and on 32 cores, and beside a busy neighbour. None of those ran here.

Nor did a path without homes, so the manual takes placement's share from [earlier windows](the-dense-tail.md). Without homes and with them, Larkspur gained 1.58 and 2.52, the dense host 1.18 and about 1.3, and the stock shop 0.85 to 0.98 and 1.21.

## Every run

Each cell has the three passes in order, so the nth figures of a row are from one run.

### Gain

| Work | Median of 0.6.0 | 0.6.0 | Sockmap | 0.5.0 | Baseline |
|---|---|---|---|---|---|
| Larkspur at 40% | 3.02 | 3.02, 3.15, 2.87 | 1.71, 1.61, 1.70 | 2.88, 2.99, 2.97 | 1.56, 1.45, 1.34 |
| Larkspur at 10% | 1.55 | 1.55, 1.93, 1.20 | 1.51, 1.72, 1.32 | 1.50, 1.86, 1.32 | 1.15, 1.26, 0.885 |
| Larkspur at peak | 7.22 | 7.22, 6.35, 8.82 | 1.95, 1.89, 2.02 | 7.26, 6.02, 7.82 | 3.33, 2.61, 3.42 |
| The heavy mix at peak | 3.74 | 4.14, 3.68, 3.74 | 2.07, 2.01, 2.11 | 4.21, 3.33, 4.62 | 2.42, 2.70, 2.86 |
| 85% local, migrating | 2.00 | 2.00, 2.03, 1.85 | | 2.27, 2.20, 2.11 | |
| 110 VMs of one worker | 1.65 | 1.53, 1.74, 1.65 | 1.55, 1.58, 1.49 | 1.52, 1.64, 1.69 | |
| The dense host, alone | 1.27 | 1.49, 1.24, 1.27 | 1.51, 1.42, 1.33 | 1.24, 1.09, 1.11 | |
| The dense host, side by side | 1.25 | 1.36, 1.11, 1.25 | 1.37, 1.25, 1.15 | | |
| The dense host at peak | 2.45 | 2.76, 2.23, 2.45 | 2.02, 1.69, 1.73 | | |
| 24 workers | 0.86 | 0.886, 0.858, 0.768 | 1.18, 1.20, 1.12 | 0.831, 0.883, 0.779 | |
| The dense host during commands | 1.00 | 0.999, 1.02, 0.928 | | | |
| The dense host while all VMs leave | 0.80 | 0.885, 0.799, 0.785 | | | |
| The stock shop | 1.12 | 1.10, 1.12, 1.16 | 1.12, 1.13, 1.11 | 0.998, 1.02, 1.03 | |
| The stock shop, agent drained | 0.96 | 0.98, 0.904, 0.959 | | 1.00, 0.948, 0.984 | |
| The chain of six at 40% | 1.49 | 1.52, 1.49, 1.41 | 1.29, 1.31, 1.19 | 1.56, 1.51, 1.47 | |
| The chain of six at peak | 1.87 | 1.87, 1.72, 1.88 | 1.24, 1.46, 1.41 | 1.35, 1.66, 1.25 | |
| Go's mesh | 1.60 | 1.62, 1.60, 1.59 | 1.22, 1.17, 1.20 | 1.43, 1.32, 1.36 | |
| gRPC's mesh | 1.50 | 1.49, 1.54, 1.50 | 1.10, 1.12, 1.11 | 1.29, 1.28, 1.29 | |
| The JVM's mesh | 1.29 | 1.21, 1.29, 1.30 | 1.01, 1.01, 1.01 | 1.28, 1.26, 1.17 | |
| Node's mesh | 1.16 | 1.15, 1.21, 1.16 | 1.25, 1.18, 1.09 | 1.22, 1.40, 1.15 | |
| Redis at peak | 10.8 | 13.2, 9.60, 10.8 | 2.82, 2.82, 2.61 | 13.5, 9.55, 9.18 | |
| Redis with `redis-benchmark` | 12.3 | 10.2, 14.2, 12.3 | 1.55, 1.95, 1.81 | 9.92, 14.3, 14.7 | |
| One request a connection | 0.86 | 0.886, 0.816, 0.856 | 1.12, 1.10, 1.05 | 0.996, 1.02, 0.935 | |
| 1 to 20 requests, prefork | 0.90 | 0.825, 0.898, 0.917 | 1.29, 1.38, 1.36 | 0.869, 1.00, 0.95 | |
| The same, `fork` for each | 0.78 | 0.796, 0.782, 0.678 | 1.05, 1.01, 0.997 | 0.732, 0.726, 0.718 | |
| The same, passed descriptors | 0.89 | 0.943, 0.892, 0.894 | 1.47, 1.49, 1.36 | 1.01, 1.05, 0.889 | |
| The same, `exec` for each | 0.71 | 0.84, 0.658, 0.713 | 1.13, 1.06, 1.04 | 0.71, 0.676, 0.579 | |
| nginx with 1 MiB files | 1.04 | 1.04, 0.965, 1.04 | | 0.827, 0.886, 0.934 | |

### p99

| Work | Median of 0.6.0 | 0.6.0 | Sockmap | 0.5.0 | Baseline |
|---|---|---|---|---|---|
| Larkspur at 40% | 1.02 | 1.18, 0.813, 1.02 | 0.408, 0.361, 0.383 | 1.52, 1.34, 1.04 | 0.468, 0.448, 0.536 |
| Larkspur at 10% | 2.19 | 2.19, 0.705, 2.94 | 0.674, 0.546, 0.664 | 1.27, 0.952, 1.68 | 1.74, 1.22, 1.64 |
| Larkspur at peak | 0.18 | 0.176, 0.201, 0.123 | 0.595, 0.599, 0.561 | 0.21, 0.196, 0.186 | 0.352, 0.448, 0.321 |
| The heavy mix at peak | 0.30 | 0.294, 0.336, 0.301 | 0.577, 0.553, 0.583 | 0.271, 0.447, 0.247 | 0.459, 0.435, 0.393 |
| 85% local, migrating | 1.61 | 1.89, 1.51, 1.61 | | 1.82, 2.16, 2.79 | |
| 110 VMs of one worker | 0.61 | 0.759, 0.602, 0.613 | 0.512, 0.439, 0.508 | 1.44, 0.867, 0.835 | |
| The dense host, alone | 1.35 | 1.35, 1.45, 1.30 | 0.434, 0.532, 0.605 | 1.57, 1.49, 1.39 | |
| The dense host, side by side | 1.38 | 1.15, 1.71, 1.38 | 0.46, 0.548, 0.873 | | |
| The dense host at peak | 0.70 | 0.621, 0.768, 0.702 | 0.543, 0.562, 0.557 | | |
| 24 workers | 9.36 | 11.6, 9.24, 9.36 | 0.747, 0.662, 0.911 | 3.15, 3.31, 5.55 | |
| The dense host during commands | 1.90 | 1.89, 1.90, 2.07 | | | |
| The dense host while all VMs leave | 47.4 | 47.4, 17.5, 50.3 | | | |
| The stock shop | 1.32 | 1.21, 1.59, 1.32 | 0.635, 0.817, 0.617 | 1.25, 1.34, 1.19 | |
| The stock shop, agent drained | 1.02 | 1.02, 1.43, 1.00 | | 0.836, 0.912, 0.888 | |
| The chain of six at 40% | 1.37 | 1.37, 6.29, 0.942 | 0.714, 0.515, 0.86 | 1.01, 0.635, 1.01 | |
| The chain of six at peak | 0.64 | 0.655, 0.642, 0.558 | 0.871, 0.745, 0.687 | 0.674, 0.603, 0.713 | |
| Go's mesh | 0.35 | 0.381, 0.351, 0.354 | 0.455, 0.50, 0.431 | 0.298, 0.335, 0.357 | |
| gRPC's mesh | 0.41 | 0.398, 0.419, 0.411 | 0.689, 0.668, 0.653 | 0.371, 0.392, 0.424 | |
| The JVM's mesh | 2.59 | 2.59, 1.01, 2.86 | 0.947, 1.03, 0.95 | 0.965, 1.04, 1.35 | |
| Node's mesh | 1.92 | 2.69, 1.92, 1.80 | 0.682, 0.704, 0.89 | 17.0, 8.59, 14.2 | |
| Redis at peak | 0.11 | 0.0893, 0.107, 0.145 | 0.301, 0.307, 0.331 | 0.072, 0.108, 0.119 | |
| One request a connection | 1.09 | 0.787, 2.98, 1.09 | 0.728, 1.03, 1.03 | 0.83, 1.21, 1.23 | |
| 1 to 20 requests, prefork | 1.14 | 1.23, 1.14, 1.13 | 1.02, 0.93, 0.959 | 1.16, 1.04, 1.07 | |
| The same, `fork` for each | 1.71 | 2.05, 1.44, 1.71 | 1.22, 1.22, 1.12 | 2.11, 13.4, 1.63 | |
| The same, passed descriptors | 1.34 | 1.26, 1.34, 1.34 | 0.879, 0.904, 0.982 | 1.13, 1.14, 1.27 | |
| The same, `exec` for each | 1.48 | 1.22, 1.65, 1.48 | 0.909, 1.00, 1.04 | 1.50, 1.59, 1.87 | |
| nginx with 1 MiB files | 1.04 | 1.04, 1.12, 0.965 | | 1.32, 1.25, 1.15 | |

### Rings, memory and agents of 0.6.0

| Work | Percent of bytes on rings | Shared MiB | The agents' cores | TCP's p99 in ms |
|---|---|---|---|---|
| Larkspur at 40% | 99, 99, 99 | 101, 102, 102 | 0.04, 0.04, 0.04 | 1.78, 2.15, 1.83 |
| Larkspur at 10% | 91, 90, 91 | 65, 59, 67 | 0.04, 0.03, 0.05 | 1.76, 2.06, 1.55 |
| Larkspur at peak | 100, 100, 100 | 137, 134, 138 | 0.03, 0.03, 0.03 | 38.5, 34.3, 38.5 |
| The heavy mix at peak | 99, 99, 99 | 188, 188, 188 | 0.04, 0.05, 0.04 | 44.3, 44.3, 41.2 |
| 85% local, migrating | 83, 82, 82 | 197, 195, 194 | 0.12, 0.12, 0.13 | 1.47, 1.6, 1.5 |
| 110 VMs of one worker | 96, 96, 96 | 240, 245, 253 | 0.07, 0.07, 0.07 | 2.04, 2.41, 1.99 |
| The dense host, alone | 99, 99, 99 | 264, 266, 263 | 0.16, 0.17, 0.16 | 2.31, 1.79, 1.83 |
| The dense host, side by side | 97, 98, 98 | 228, 241, 239 | 0.19, 0.19, 0.17 | 3.29, 2.7, 2.57 |
| The dense host at peak | 99, 99, 99 | 299, 297, 296 | 0.17, 0.18, 0.22 | 221, 244, 246 |
| 24 workers | 0, 0, 0 | 22, 22, 21 | 0.24, 0.25, 0.23 | 4.01, 3.59, 2.11 |
| The dense host during commands | | | 0.57, 0.56, 0.57 | 2.38, 2.64, 1.81 |
| The dense host while all VMs leave | | | 1.15, 1.40, 1.37 | 16.7, 31.9, 17.4 |
| The stock shop | 91, 92, 92 | 0, 0, 0 | 0.02, 0.02, 0.02 | 7.18, 4.75, 5.6 |
| The stock shop, agent drained | 0, 0, 0 | 0, 0, 0 | 0.03, 0.04, 0.03 | 6.39, 6.72, 6.46 |
| The chain of six at 40% | 100, 100, 100 | 1, 1, 1 | 0.01, 0.01, 0.01 | 3.56, 4.36, 2.8 |
| The chain of six at peak | 100, 100, 100 | 1, 1, 1 | 0.01, 0.01, 0.01 | 20.3, 20.3, 20.3 |
| Go's mesh | 100, 100, 100 | 0, 0, 0 | 0.02, 0.02, 0.02 | 10.3, 10, 10.4 |
| gRPC's mesh | 100, 100, 100 | 0, 0, 0 | 0.01, 0.02, 0.01 | 7.37, 7.31, 7.37 |
| The JVM's mesh | 100, 100, 100 | 0, 0, 0 | 0.02, 0.02, 0.02 | 7.44, 7.44, 7.83 |
| Node's mesh | 100, 100, 100 | 0, 0, 0 | 0.01, 0.02, 0.01 | 6.39, 6.19, 5.34 |
| Redis at peak | 100, 100, 100 | 0, 0, 0 | 0.01, 0.01, 0.01 | 0.946, 0.913, 0.872 |
| Redis with `redis-benchmark` | 100, 100, 100 | 0, 0, 0 | 0.02, 0.02, 0.02 | |
| One request a connection | 0, 0, 0 | 0, 0, 0 | 0.00, 0.00, 0.00 | 3.85, 2.54, 2.93 |
| 1 to 20 requests, prefork | 0, 0, 0 | 0, 0, 0 | 0.00, 0.00, 0.00 | 0.408, 0.412, 0.399 |
| The same, `fork` for each | 0, 0, 0 | 0, 0, 0 | 0.00, 0.00, 0.01 | 2.41, 2.24, 2.18 |
| The same, passed descriptors | 0, 0, 0 | 0, 0, 0 | 0.00, 0.00, 0.00 | 0.506, 0.469, 0.461 |
| The same, `exec` for each | 0, 0, 0 | 0, 0, 0 | 0.00, 0.00, 0.00 | 7.9, 7.05, 7.11 |
| nginx with 1 MiB files | 0, 0, 0 | 2, 2, 2 | 0.01, 0.01, 0.01 | 4.95, 5.08, 5.67 |

| Work | Gain in the third second | Seconds to 95% on rings |
|---|---|---|
| The dense host, alone | 0.754, 0.844, 0.775 | 10, 10, 11 |
| The dense host, side by side | 0.75, 0.895, 0.895 | 11, 9, 11 |
| 24 workers | 0.664, 0.734, 0.835 | Never |

### The curve

Each point is 2 s of Larkspur. TCP ran only below its peak, and another path stopped at the first load above that of which it served under 90%. The manual's [picture](../docs/curve.svg) is `tools/bench/plot_curve.py` on these figures, and leaves out a point that not all runs reached.

| Load | TCP's cores | Sockmap's | 0.6.0's | TCP's p99 in ms | Sockmap's | 0.6.0's |
|---|---|---|---|---|---|---|
| 5% | 0.81, 0.76, 0.68 | 0.53, 0.41, 0.45 | 0.65, 0.56, 0.59 | 1.88, 1.65, 1.6 | 2.15, 0.881, 0.864 | 1.79, 1.74, 1.89 |
| 10% | 1.34, 1.17, 1.43 | 1.08, 0.85, 0.93 | 0.90, 0.77, 0.70 | 1.61, 1.66, 1.89 | 2.7, 1.25, 1.32 | 3.19, 1.56, 2.04 |
| 25% | 2.92, 2.69, 2.68 | 1.91, 1.49, 1.64 | 1.42, 1.18, 1.19 | 2.38, 1.78, 5.41 | 1.06, 0.856, 0.971 | 3.49, 2.44, 2.51 |
| 40% | 4.27, 3.91, 4.34 | 2.67, 2.01, 2.27 | 1.63, 1.49, 1.32 | 3.16, 2.31, 3 | 1.03, 0.782, 0.864 | 2.38, 2.28, 2.04 |
| 60% | 5.96, 5.30, 5.65 | 3.77, 3.43, 3.70 | 2.09, 2.07, 1.82 | 36.4, 9.37, 24.5 | 1.19, 1.12, 1.11 | 1.86, 2.61, 2.7 |
| 75% | 6.17, 5.96, 5.88 | 4.12, 4.00, 4.29 | 3.10, 2.40, 2.12 | 65.3, 43.3, 71.8 | 1.25, 1.37, 1.42 | 2.04, 1.47, 1.58 |
| 90% | 6.50, 6.64, 6.25 | 5.30, 4.50, 4.58 | 3.04, 2.69, 2.75 | 135, 202, 459 | 3.19, 1.34, 1.45 | 1.7, 1.35, 1.24 |
| 150% | | 6.13, 6.13, 6.18 | 4.56, 4.01, 3.71 | | 90.7, 33.8, 54.3 | 1.32, 1.24, 1.06 |
| 250% | | 6.46 (run 2) | 6.38, 5.94, 6.09 | | 1,420 (run 2) | 1.42, 1.3, 5.01 |
| 400% | | | 7.32, 7.39, 7.09 | | | 1.97, 2.8, 1.43 |
| 600% | | | 7.76, 7.58, 7.73 | | | 213, 413, 134 |
