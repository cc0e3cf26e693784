# The figures of 0.5.0

This entry times the release, at commit aca086ad, against TCP, sockmap, 0.4.0 (88c8cce) and the baseline (bfc806d).

## Method

Each round was `nearwire bench SCENARIO --variant old=BUILD_OF_0.4.0 --paths tcp,nearwire --rounds 1 --cpus CPUS --json`, with the options in [the manual](../docs/performance.md), a fresh seed and no turns.
Larkspur's rounds on one host of 40 VMs also had `--variant base=BUILD_OF_bfc806d`. We did not try the baseline on other loads.
A KVM guest with 32 AMD EPYC cores ran four scenarios side by side. The rounds ran in two sets, each on a fresh guest. The cores waited 8 s for their host in the first set's 585 s, and 1 s in the second's 251 s, so neither was starved.
The second set has Redis, nginx, sidecars, quotas and the 5% local shop, which ran without 0.4.0. It also has the last two rounds of Node and polling threads, and the last of gRPC, Java and 24 workers. No round is left out.
`large` ran alone on a third guest, without 0.4.0. Its cores waited 19 s in 82 s, which is under 1% of their time. Two of TCP's trials there had 0.14 and 0.07 cores stolen.
Commit b76d44c9, which changes how a poll loop's turn ends, came after aca086ad and was not timed.

## What it shows

- **Every mesh but Node's, 250 VMs, 24 workers, `dense` and the migrating shop's peak gain more than on 0.4.0 in every round.** So does Larkspur's peak, though by under 1% in one round. Dense hosts' tails at 40% are far shorter.
- **Larkspur at 40% gains less than on 0.4.0 in every round,** by 0.3% to 14%. At 10% and with the heavy mix it gains less in two rounds of three.
- **Six trials had a p99 far above both TCP's and 0.4.0's:** 16.6 and 10.6 under migration at 40%, 10.1 at 10%, 4.25 and 3.73 with Java, and 4.85 with polling threads. We did not trace them. [The rounds of b2cfa0e3](figures-before-0.5.0.md) had at most 1.90 there, so this may be a regression.
  In the first of them a migration paused its VM for 251 ms, but in the second the longest pause was 24 ms. Dense labs were being built and removed on the other cores, and labs share the kernel's locks.
- 24 workers in each VM still lose to TCP in two rounds of three, as does the 5% local shop at peak. One more round of 24 workers (seed 1352267977) gave no figures, because 0.4.0's agent did not answer `status`. Its log shows a fresh start.
- In `dense` at 40%, the rounds had 15, 0 and 0 failed requests, against TCP's 11, 0 and 0, and 0.4.0's 17, 1 and 0. At peak they had 3, 9 and 0, against none on TCP, and 0.4.0's 0, 4 and 0.
- The manual's rows that name another commit were not measured again. Neither was the cost of `nearwire traffic`.
- In the baseline's third round at peak, rings carried only 69% of the bytes, and its agent took 1.4 cores.

## Every round

| Work | Gain: 0.5.0 | 0.4.0 | p99: 0.5.0 | 0.4.0 | Shared MiB: 0.5.0 | 0.4.0 |
|---|---|---|---|---|---|---|
| Larkspur at 10% | 2.10, 1.64, 2.00 | 1.98, 2.18, 2.59 | 0.51, 10.1, 2.02 | 1.23, 0.62, 0.75 | 134, 134, 131 | 83, 84, 81 |
| Larkspur at 40% | 2.44, 3.16, 2.89 | 2.65, 3.17, 3.36 | 0.88, 0.59, 0.87 | 1.00, 0.62, 0.60 | 134, 135, 132 | 65, 68, 69 |
| Larkspur at peak | 6.86, 8.10, 8.90 | 6.82, 6.91, 7.44 | 0.15, 0.10, 0.10 | 0.14, 0.15, 0.15 | 138, 144, 137 | 91, 92, 92 |
| Larkspur at peak, heavy mix | 3.82, 4.45, 4.02 | 4.74, 3.95, 4.56 | 0.26, 0.27, 0.30 | 0.24, 0.27, 0.28 | 183, 186, 178 | 191, 186, 180 |
| Larkspur at 40%, with 160 services on 32 cores | 2.93, 2.86, 2.88 |  | 0.53, 0.58, 0.56 |  | 447, 465, 446 |  |
| Larkspur at 40%, 85% local, migrating | 1.81, 1.67, 1.48 | 1.84, 1.58, 1.58 | 0.81, 16.6, 10.6 | 0.65, 1.02, 1.24 | 200, 211, 199 | 100, 97, 107 |
| Larkspur at peak, 85% local, migrating | 2.30, 2.32, 2.47 | 2.06, 2.21, 1.92 | 0.67, 0.64, 0.62 | 0.58, 0.53, 0.75 | 222, 227, 235 | 145, 162, 149 |
| 110 VMs and 50,000 connections, at 40% | 1.85, 1.93, 2.02 | 1.93, 1.89, 2.09 | 0.70, 0.81, 0.61 | 3.14, 3.39, 2.75 | 296, 310, 294 | 147, 141, 139 |
| 250 VMs and 120,000 connections, at 40% | 1.78, 1.52, 1.49 | 0.63, 1.07, 0.80 | 0.77, 1.11, 0.78 | 659, 80.5, 53.9 | 443, 440, 446 | 188, 187, 186 |
| `dense` at 40% | 1.09, 1.20, 1.02 | 0.97, 0.99, 0.97 | 4.11, 1.18, 1.63 | 29.4, 189, 6.93 | 604, 595, 593 | 201, 203, 197 |
| `dense` at peak | 1.75, 1.68, 1.80 | 0.88, 0.98, 0.94 | 0.88, 0.88, 0.90 | 1.67, 1.49, 1.38 | 809, 769, 799 | 218, 221, 224 |
| 110 VMs of 24 workers and 120,000 connections, at peak | 0.82, 0.93, 1.02 | 0.58, 0.69, 0.67 | 1.20, 1.39, 1.34 | 1.27, 1.50, 1.85 | 388, 400, 419 | 263, 249, 268 |
| Go's `net/http` | 2.67, 2.60, 2.63 | 1.42, 1.40, 1.34 | 0.40, 0.56, 0.49 | 0.46, 0.41, 0.56 | 11, 13, 14 | 11, 12, 12 |
| Go's `net/http`, with quotas of half a core | 2.51, 2.83, 2.93 | 1.20, 1.45, 1.41 | 0.66, 0.41, 0.45 | 0.58, 0.40, 0.44 | 13, 13, 13 | 11, 13, 13 |
| gRPC in Go | 2.19, 2.10, 2.43 | 1.33, 1.10, 1.32 | 0.28, 0.28, 0.24 | 0.26, 0.52, 0.42 | 13, 13, 13 | 12, 13, 12 |
| Go, each behind an HAProxy | 1.90, 2.11, 2.09 | 1.29, 1.40, 1.52 | 0.63, 0.36, 0.39 | 0.87, 0.56, 0.68 | 31, 27, 26 | 25, 23, 23 |
| A polling thread for each connection, as in Thrift | 1.38, 1.40, 1.45 | 0.94, 1.01, 0.92 | 1.40, 0.32, 4.85 | 1.19, 1.36, 0.77 | 13, 13, 12 | 12, 12, 12 |
| Java, with pools of blocking workers | 1.45, 1.25, 1.23 | 1.22, 0.96, 1.09 | 4.25, 1.10, 3.73 | 0.97, 1.43, 1.12 | 10, 11, 10 | 10, 11, 10 |
| Node | 1.21, 1.37, 1.34 | 1.36, 1.36, 1.18 | 1.28, 0.95, 1.17 | 1.56, 0.97, 1.19 | 18, 18, 20 | 17, 17, 20 |
| Redis | 7.80, 9.03, 10.9 | 10.9, 9.23, 9.62 | 0.14, 0.10, 0.11 | 0.10, 0.12, 0.12 | 0, 0, 0 | 0, 0, 0 |
| nginx, with 1.5 KB files | 3.12, 3.82, 3.60 | 3.28, 3.67, 3.70 | 0.33, 0.22, 0.22 | 0.30, 0.28, 0.20 | 0, 0, 0 | 0, 0, 0 |
| Larkspur at 40%, 5% local | 1.19, 1.04, 1.22 |  | 1.43, 2.36, 1.76 |  | 63, 59, 60 |  |
| Larkspur at peak, 5% local | 0.90, 1.03, 0.83 |  | 1.21, 1.31, 1.44 |  | 74, 85, 79 |  |

| Work | Gain: sockmap | Baseline | p99: sockmap | Baseline |
|---|---|---|---|---|
| Larkspur at 10% | 1.36, 1.49, 1.79 | 1.46, 1.44, 1.21 | 0.80, 0.47, 0.57 | 1.23, 0.85, 1.82 |
| Larkspur at 40% | 1.43, 1.60, 1.84 | 1.31, 1.47, 1.28 | 0.57, 0.45, 0.41 | 0.58, 0.47, 0.58 |
| Larkspur at peak | 2.02, 2.08, 2.13 | 2.90, 3.11, 1.31 | 0.54, 0.51, 0.53 | 0.34, 0.30, 0.77 |
| Larkspur at peak, heavy mix |  | 2.54, 2.45, 2.45 |  | 0.40, 0.45, 0.45 |

| Work, on 0.5.0 | Median latency over TCP's | Rate over TCP's | Percent on rings | The agents' cores |
|---|---|---|---|---|
| Larkspur at 10% | 0.60, 0.65, 0.72 | 1.00, 1.00, 0.99 | 100, 100, 100 | 0.014, 0.017, 0.016 |
| Larkspur at 40% | 0.79, 0.63, 0.70 | 1.00, 1.01, 1.00 | 100, 100, 100 | 0.018, 0.019, 0.017 |
| Larkspur at peak | 0.11, 0.09, 0.09 | 8.08, 10.2, 10.8 | 99.9, 99.9, 99.9 | 0.027, 0.027, 0.030 |
| Larkspur at peak, heavy mix | 0.22, 0.19, 0.22 | 4.25, 4.80, 4.27 | 99.1, 99.3, 99.3 | 0.053, 0.044, 0.041 |
| Larkspur at 40%, with 160 services on 32 cores | 0.52, 0.54, 0.52 | 1.00, 1.00, 1.00 | 99.9, 99.9, 99.9 | 0.069, 0.057, 0.061 |
| Larkspur at 40%, 85% local, migrating | 0.82, 0.91, 1.15 | 1.00, 1.00, 1.00 | 83.7, 83.4, 83.5 | 0.141, 0.141, 0.158 |
| Larkspur at peak, 85% local, migrating | 0.32, 0.29, 0.29 | 2.44, 2.55, 2.64 | 83.5, 83.7, 83.8 | 0.209, 0.161, 0.179 |
| 110 VMs and 50,000 connections, at 40% | 0.64, 0.67, 0.56 | 1.00, 1.00, 1.00 | 99.2, 99.7, 99.4 | 0.097, 0.078, 0.087 |
| 250 VMs and 120,000 connections, at 40% | 0.65, 0.82, 0.72 | 1.00, 1.00, 1.00 | 94.9, 95.1, 95.1 | 0.252, 0.285, 0.244 |
| `dense` at 40% | 0.97, 0.84, 1.13 | 1.00, 1.00, 1.00 | 79.7, 79.9, 80.8 | 0.369, 0.335, 0.361 |
| `dense` at peak | 0.49, 0.50, 0.44 | 1.69, 1.62, 1.76 | 83.2, 83.6, 85.1 | 0.651, 0.616, 0.631 |
| 110 VMs of 24 workers and 120,000 connections, at peak | 1.23, 0.77, 0.73 | 0.80, 0.90, 0.98 | 24.4, 23.4, 25.2 | 0.318, 0.319, 0.291 |
| Go's `net/http` | 0.47, 0.42, 0.51 | 1.00, 1.00, 1.00 | 100, 100, 100 | 0.050, 0.053, 0.046 |
| Go's `net/http`, with quotas of half a core | 0.60, 0.49, 0.46 | 0.99, 0.98, 1.01 | 100, 100, 100 | 0.047, 0.042, 0.044 |
| gRPC in Go | 0.29, 0.39, 0.27 | 1.01, 0.98, 1.02 | 100, 100, 100 | 0.049, 0.055, 0.047 |
| Go, each behind an HAProxy | 0.67, 0.58, 0.59 | 0.98, 1.01, 1.01 | 100, 100, 100 | 0.059, 0.056, 0.057 |
| A polling thread for each connection, as in Thrift | 1.05, 0.95, 0.91 | 0.99, 1.00, 1.01 | 100, 100, 100 | 0.022, 0.018, 0.019 |
| Java, with pools of blocking workers | 0.75, 0.95, 0.95 | 1.02, 0.99, 0.98 | 99.9, 100, 100 | 0.023, 0.022, 0.021 |
| Node | 0.97, 0.90, 0.96 | 1.02, 0.99, 0.98 | 100, 100, 100 | 0.012, 0.011, 0.011 |
| Redis | 0.11, 0.10, 0.09 | 8.26, 9.42, 11.2 | 100, 100, 100 | 0.004, 0.004, 0.004 |
| nginx, with 1.5 KB files | 0.26, 0.22, 0.27 | 3.52, 4.43, 4.13 | 100, 100, 100 | 0.003, 0.004, 0.004 |
| Larkspur at 40%, 5% local | 1.34, 2.00, 1.27 | 1.00, 1.01, 1.00 | 4.98, 4.99, 4.81 | 0.046, 0.056, 0.044 |
| Larkspur at peak, 5% local | 1.03, 0.88, 1.14 | 0.90, 1.03, 0.82 | 4.62, 4.74, 4.71 | 0.067, 0.055, 0.064 |

| Work | TCP's requests per CPU-second | TCP's p99, in µs | Seeds |
|---|---|---|---|
| Larkspur at 10% | 609, 694, 681 | 1712, 1909, 1483 | 3639996078, 3753452212, 156986624 |
| Larkspur at 40% | 907, 898, 858 | 2114, 2507, 2146 | 3639996078, 3753452212, 156986624 |
| Larkspur at peak | 1386, 1281, 1233 | 40632, 45875, 46399 | 2343526053, 3195197681, 1323338062 |
| Larkspur at peak, heavy mix | 1113, 1169, 1139 | 48497, 43778, 43778 | 2581255218, 4219763919, 3960394105 |
| Larkspur at 40%, with 160 services on 32 cores | 785, 788, 797 | 2179, 2023, 1991 | 3503948427, 2292474969, 2062627063 |
| Larkspur at 40%, 85% local, migrating | 847, 845, 972 | 4555, 3490, 2146 | 1747469199, 1411769050, 588710806 |
| Larkspur at peak, 85% local, migrating | 1285, 1422, 1310 | 68682, 66847, 66847 | 1747469199, 1411769050, 588710806 |
| 110 VMs and 50,000 connections, at 40% | 867, 877, 794 | 1827, 1827, 2540 | 1354504811, 3569619258, 2071435394 |
| 250 VMs and 120,000 connections, at 40% | 755, 745, 746 | 2736, 2671, 2703 | 2720403162, 4094775877, 2968118396 |
| `dense` at 40% | 657, 647, 687 | 4817, 2900, 2441 | 2953288262, 2315744213, 3127773301 |
| `dense` at peak | 923, 948, 1008 | 227541, 221250, 214958 | 2953288262, 2315744213, 3127773301 |
| 110 VMs of 24 workers and 120,000 connections, at peak | 865, 861, 816 | 145752, 149946, 113770 | 2535469143, 4220711198, 555371088 |
| Go's `net/http` | 302, 304, 340 | 8094, 7963, 5538 | 3682574179, 2492818336, 1330362393 |
| Go's `net/http`, with quotas of half a core | 360, 351, 365 | 4817, 5734, 5014 | 1013647811, 361575966, 3555858733 |
| gRPC in Go | 284, 317, 296 | 14352, 11469, 12255 | 2088405143, 3764933230, 4106636494 |
| Go, each behind an HAProxy | 198, 201, 194 | 8847, 12255, 10289 | 2890303749, 526326144, 3078106826 |
| A polling thread for each connection, as in Thrift | 912, 877, 861 | 1909, 8716, 3097 | 2048608722, 2594789684, 162653108 |
| Java, with pools of blocking workers | 333, 446, 362 | 7438, 5145, 6783 | 1035941571, 7966303, 856188000 |
| Node | 511, 461, 494 | 4227, 4817, 4555 | 929077552, 1813351896, 31750325 |
| Redis | 57466, 54451, 46296 | 725, 938, 905 | 165377117, 877821963, 1664700732 |
| nginx, with 1.5 KB files | 22995, 20024, 20394 | 692, 897, 938 | 80669589, 3630727268, 2281348627 |
| Larkspur at 40%, 5% local | 802, 924, 804 | 2900, 2572, 2343 | 2213782952, 3250493206, 1534370763 |
| Larkspur at peak, 5% local | 1397, 1542, 1540 | 85459, 67633, 69730 | 2213782952, 3250493206, 1534370763 |

## Looking for the long tails again

We suspected the last fixes, so we timed 199d09e3 and c3da281c alternately, three times each, with fresh seeds. Only these two scenarios ran side by side, on 8 cores each of a quiet machine.

| Work | Gain: 199d09e3 | c3da281c | p99: 199d09e3 | c3da281c |
|---|---|---|---|---|
| Larkspur at 10% | 2.25, 2.21, 2.27 | 2.53, 2.46, 2.29 | 0.48, 0.62, 0.61 | 0.53, 0.52, 0.59 |
| At 40%, 85% local, migrating | 1.79, 1.67, 1.67 | 1.42, 1.69, 2.06 | 1.86, 1.43, 1.43 | 2.03, 1.30, 0.83 |
| At peak, 85% local, migrating | 2.12, 2.15, 2.95 | 2.51, 2.45, 2.51 | 0.87, 0.77, 0.74 | 0.69, 0.72, 0.66 |

The tenfold tails did not come back, and the two commits' tails cannot be told apart. The migrating shop's tail at 40% is still longer than TCP's in five runs of six.
Our guess, untested, is that the dense labs beside the first rounds caused the long tails. That would still be a weakness, since 0.4.0 had no such tail in those rounds. Java was not run again.

## The manual's figures

The manual had these until the recall and the claims. Their commits are not in the history, and some of their mechanisms are gone.

### Performance

These figures are with default settings, on a KVM guest with 32 AMD EPYC cores. Waking an idle core is slow there, so expect lower ratios on bare metal.
[Benchmarks](#the-manuals-figures) has other programs, [Scale](#the-manuals-figures) has dense hosts and fleets, and [the journal](figures-of-0.5.0.md) has every round.

| Term | Meaning |
|---|---|
| Gain, p99 | Requests per CPU-second, or the 99th percentile of latency, over TCP's in the same round. CPU time includes agents and the kernel |
| On rings | The share of bytes that shared memory carried |
| At 40%, at peak | An open loop at that share of the same program's peak on TCP, and a closed loop |
| TCP | veth pairs and a bridge, with Reno and an MTU of 1500 |

`nearwire bench` starts cold: it warms up at the load that it measures. The figures of Larkspur below were warmed up at peak, which flatters Nearwire, and `--cold=false` repeats that.
On one host it also runs sockmap, unless a program splices. The stolen time below each p99 is what the machine's own host withheld.

### Larkspur

Larkspur models a shop: 40 single-threaded services with 12,000 connections and 13 calls a request. Messages average 5 KB, or 15 KB in the heavy mix.
The migrating rows have two hosts of 4 cores each, and 60 migrations a minute.

| Work | Scenario | Commit | Gain | p99 | On rings |
|---|---|---|---|---|---|
| Larkspur at 10% | `load --load 10,40` | aca086ad | 2.00 (1.64–2.10) | 2.02 (0.51–10.1) | 100% |
| Larkspur at 40% | `load --load 10,40` | aca086ad | 2.89 (2.44–3.16) | 0.87 (0.59–0.88) | 100% |
| Larkspur at peak | `peak` | aca086ad | 8.10 (6.86–8.90) | 0.10 (0.10–0.15) | 100% |
| Larkspur at peak, heavy mix | `peak --mix heavy` | aca086ad | 4.02 (3.82–4.45) | 0.27 (0.26–0.30) | 99% |
| Larkspur at 40%, with 160 services on 32 cores | `large` | aca086ad | 2.88 (2.86–2.93) | 0.56 (0.53–0.58) | 100% |
| Larkspur at 40%, 85% local, migrating | `locality --local-share 0.85` | aca086ad | 1.67 (1.48–1.81) | 10.6 (0.81–16.6) | 84% |
| Larkspur at peak, 85% local, migrating | `locality --local-share 0.85` | aca086ad | 2.32 (2.30–2.47) | 0.64 (0.62–0.67) | 84% |

Sockmap, which is eBPF's redirection between sockets, gained 1.49 at 10%, 1.60 at 40% and 2.08 at peak. Its p99 was 0.57, 0.45 and 0.53, so **below the peak its tail is shorter than Nearwire's.**
At 40% the host had 134 MiB of shared memory, and its agent took 0.018 cores.

Much of the gain below the peak comes from [homes](one-rule-for-placement.md#reference-the-rules-of-homes). They can lengthen the tail at light load, and `homes = false` switches them off.
**At 10%, and under migration at 40%, two rounds of three had 2 to 17 times TCP's p99.** The cause is unknown.
In an earlier commit, the gain was [about a third lower](figures-after-vigils.md) in a cold start's third second.

### Against 0.4.0

Release 0.4.0 ran Larkspur in the same rounds.

| Load | Gain over 0.4.0's | p99 over 0.4.0's |
|---|---|---|
| At 10% | 0.77 (0.75–1.06) | 2.71 (0.42–16.2) |
| At 40% | 0.92 (0.86–1.00) | 0.96 (0.88–1.45) |
| At peak | 1.17 (1.01–1.20) | 0.69 (0.68–1.06) |
| Heavy mix | 0.88 (0.81–1.13) | 1.06 (0.98–1.09) |
| Migrating, at 40% | 0.98 (0.94–1.06) | 8.55 (1.24–16.3) |
| Migrating, at peak | 1.12 (1.05–1.29) | 1.16 (0.82–1.21) |

**Below the peak, and with the heavy mix, 0.5.0 gains less.** At 40% it takes twice the shared memory. It gains 1.9 times as much with [250 VMs](#the-manuals-figures).
The baseline (bfc806d) gained 1.44 at 10%, 1.31 at 40%, 2.90 at peak and 2.45 with the heavy mix.

### DeathStarBench

These two applications were built outside the project, with tracing off. **Each row is [one round](figures-after-vigils.md) of 17374bc4 on 6 shared cores,** so take it as rough.

| Application | Gain at 40% | p99 | Gain at peak | p99 |
|---|---|---|---|---|
| hotelReservation (Go and gRPC) | 1.31 | 0.70 | 1.25 | 0.75 |
| socialNetwork (C++ and Thrift) | 1.02 | 1.19 | 1.01 | 0.97 |

[hotelReservation](go-on-one-thread.md) mostly runs its own code. Its row was measured with [solos, which are gone](#the-manuals-figures). Before them it gained 1.06 to 1.16 at 40%. **[socialNetwork](cost-of-a-blocking-thread.md) gains nothing.**

### Method

    sudo nearwire bench load --quick      # Larkspur at 40%, once
    sudo nearwire bench SCENARIO --rounds 5 [--variant old=BUILD] [--json]

A figure is the median of three rounds, with the range in brackets. Each round has a fresh seed and shuffles the paths. Four scenarios ran side by side, on 8 cores each. [Benchmarks](#the-manuals-figures) has the details.

### Benchmarks

[Performance](../docs/performance.md) has the terms, the hardware and the figures for the shop. Release 0.5.0 was measured at commit aca086ad. A figure that names another commit is from earlier in its development.

### A restart or a departure

These faults strike while Larkspur runs above TCP's peak. In three rounds of b2cfa0e3 it kept 97% of its rate or more, and no request failed or was retried. The usual p99 was about 1.5 ms.

| Fault | Scenario | Load over TCP's peak | The worst second's p99 |
|---|---|---|---|
| The agent restarts | `faults --only restarted` | 1.5 | 1.6 ms (1.4–1.7) |
| The busiest VM leaves | `faults --only leaves` | 2.5 | 150 ms (62–240) |

### Meshes of stock runtimes

Each has 22 services and 7 calls a request. It starts cold under a steady load of 40%, with no CPU quota unless the row gives one (`--load 40 --quota 0 --turns 0`). The JVMs run without their second compiler.

| Work | Scenario | Commit | Gain | p99 | On rings |
|---|---|---|---|---|---|
| Go's `net/http` | `go-mesh` | aca086ad | 2.63 (2.60–2.67) | 0.49 (0.40–0.56) | 100% |
| Go's `net/http`, with quotas of half a core | `go-mesh --quota 0.5` | aca086ad | 2.83 (2.51–2.93) | 0.45 (0.41–0.66) | 100% |
| gRPC in Go | `grpc-mesh` | aca086ad | 2.19 (2.10–2.43) | 0.28 (0.24–0.28) | 100% |
| Go, each behind an HAProxy | `sidecar-mesh` | aca086ad | 2.09 (1.90–2.11) | 0.39 (0.36–0.63) | 100% |
| A polling thread for each connection, as in Thrift | `thread-mesh` | aca086ad | 1.40 (1.38–1.45) | 1.40 (0.32–4.85) | 100% |
| Java, with pools of blocking workers | `jvm-mesh` | aca086ad | 1.25 (1.23–1.45) | 3.73 (1.10–4.25) | 100% |
| Node | `node-mesh` | aca086ad | 1.34 (1.21–1.37) | 1.17 (0.95–1.28) | 100% |

**The Go figures on this page were measured with *solos*, which [are gone](bugs/shortened_go_deadline_fires_late.md).** A solo ran a lightly loaded Go program on one thread.
Nearwire now treats Go's threads as 0.4.0 did, and we have not measured it again. Expect 0.4.0's figures, which are from [the same rounds](figures-of-0.5.0.md).

| Work, under 0.4.0 | Gain | p99 |
|---|---|---|
| Go's `net/http` | 1.40 (1.34–1.42) | 0.46 (0.41–0.56) |
| Go's `net/http`, with quotas of half a core | 1.41 (1.20–1.45) | 0.44 (0.40–0.58) |
| gRPC in Go | 1.32 (1.10–1.33) | 0.42 (0.26–0.52) |
| Go, each behind an HAProxy | 1.40 (1.29–1.52) | 0.68 (0.56–0.87) |

**Java, Node and polling threads have a longer tail than on TCP.** Java's was about four times TCP's in two rounds of three, and the cause is unknown. Beside a process that computes in bursts, homes can give polling threads three times TCP's p99.

Placement helps plain TCP too. In [the rounds of 34fa60cc](figures-after-homes-and-solos.md), TCP with each service pinned to a core gained 1.76 with Go's `net/http`, 1.65 with gRPC, 1.39 with polling threads, 1.44 with Java and 1.09 with Node.
So **pinning alone saves as much as Nearwire with Java,** though its p99 was 2.20.

### A shop of stock software

`nearwire bench stock` runs five chains of Debian's packages: nginx before Flask, HAProxy before each of Node, Tomcat and Go, and two Go services behind HAProxy sidecars.
They share one Redis and one PostgreSQL. Pools and upstreams keep their defaults, so nginx makes a connection for each request. The handlers are a few lines each, there is no TLS,
and the caller is on the same host, so a real shop spends more of its time on work that rings cannot save. The scenario reports the whole shop, the shop with its agent drained, and each chain alone.

### One server or stream, at peak

| Work | Scenario | Commit | Gain | p99 | On rings |
|---|---|---|---|---|---|
| Redis | `redis --only checked` | aca086ad | 9.03 (7.80–10.9) | 0.11 (0.10–0.14) | 100% |
| nginx, with 1.5 KB files | `nginx --only checked` | aca086ad | 3.60 (3.12–3.82) | 0.22 (0.22–0.33) | 100% |
| One checked stream of 4 MiB writes | `stream` | b2cfa0e3 | 2.94 (2.34–3.75) | 0.37 (0.36–0.43) | 100% |
| One checked stream by `sendfile` | `stream` | b2cfa0e3 | 1.97 (1.75–2.34) | 0.61 (0.40–0.72) | 100% |
| iperf3 | `stream` | b2cfa0e3 | 3.96 (3.16–5.06) |  | 100% |
| iperf3 with `sendfile` | `stream` | b2cfa0e3 | 2.53 (2.50–2.61) |  | 100% |
| A stream through HAProxy, which copies | `stream` | b2cfa0e3 | 4.45 (2.38–5.57) |  | 96% |
| `sendfile` of 64 MiB | `sendfile` | effda6ff | 0.97 (0.90–0.98) |  |  |
| nginx, with 1 MiB files | `sendfile` | effda6ff | 0.80 (0.77–0.93) | 1.48 (1.20–1.51) |  |

The gains of iperf3 and HAProxy are in bytes per CPU-second. A stream's rounds last 2 s and vary widely. Its two ends [may share a core](streams-on-one-core.md), which can make it up to a third slower than on two.
**nginx serves large files at a higher cost than on TCP.**

### Work that rings cannot help

**All but the first row cost more than on TCP, and that row has a longer tail.** The work is at peak unless the row says otherwise. [Compatibility](true-reasons.md#reference-sockets-that-stay-on-tcp) lists what else stays on TCP.

| Work | Scenario | Commit | Gain | p99 | On rings |
|---|---|---|---|---|---|
| Larkspur at 40%, 5% local | `remote --only 5%` | aca086ad | 1.19 (1.04–1.22) | 1.76 (1.43–2.36) | 5% |
| Larkspur at peak, 5% local | `remote --only 5%` | aca086ad | 0.90 (0.83–1.03) | 1.31 (1.21–1.44) | 5% |
| Larkspur at peak with no local peer | `remote --only 'peak with no'` | b2cfa0e3 | 0.92 (0.88–1.12) | 1.08 (0.86–1.12) | 0% |
| A stream through HAProxy, which splices | `stream` | b2cfa0e3 | 0.90 (0.66–1.11) |  | 0% |
| A connection for each request, to nginx | `connect` | effda6ff | 0.92 (0.85–0.93) | 1.14 (1.03–1.66) | 0% |
| nginx behind nginx | `upstreams` | effda6ff | 0.91 (0.90–0.93) | 1.06 (1.01–1.06) | 0% |
| PHP-FPM behind nginx | `upstreams` | effda6ff | 0.90 (0.90–0.91) | 1.15 (1.13–1.21) | 0% |
| gunicorn behind nginx | `upstreams` | effda6ff | 0.92 (0.92–0.95) | 0.99 (0.98–1.06) | 0% |
| Connections of 1 to 20 requests, to a server that preforks | `short` | effda6ff | 0.94 (0.93–0.94) |  | 0% |
| The same, to one that forks for each | `short` | effda6ff | 0.81 (0.79–0.85) |  | 0% |

In [four other runs](placement-trials.md) before the release, the 5% local shop at 40% gained 1.11 to 1.25, and three of them had 1.3 to 1.4 times TCP's p99. With no local peer, two rounds with `--turns 8` on a busy machine both gave 0.98.
In earlier runs on a busy machine, a server that execs for each connection had a gain of 0.64 (0.63–0.64) and a p99 of 1.72.

### Against 0.4.0

Release 0.4.0 ran in the same rounds as aca086ad. The Go rows were measured with [solos, which are gone](#the-manuals-figures).

| Load | Gain over 0.4.0's | p99 over 0.4.0's |
|---|---|---|
| Go's `net/http` | 1.88 (1.86–1.96) | 0.88 (0.85–1.34) |
| Go's `net/http`, with quotas of half a core | 2.08 (1.95–2.09) | 1.03 (1.02–1.13) |
| gRPC in Go | 1.84 (1.65–1.91) | 0.57 (0.54–1.05) |
| Go, each behind an HAProxy | 1.47 (1.38–1.51) | 0.64 (0.58–0.72) |
| A polling thread for each connection, as in Thrift | 1.46 (1.39–1.57) | 1.18 (0.23–6.32) |
| Java, with pools of blocking workers | 1.19 (1.13–1.30) | 3.33 (0.77–4.40) |
| Node | 1.01 (0.89–1.14) | 0.97 (0.82–0.98) |
| Redis | 0.98 (0.72–1.13) | 0.85 (0.81–1.39) |
| nginx, with 1.5 KB files | 0.97 (0.95–1.04) | 1.11 (0.79–1.12) |

### Advice

`tests/traffic/cells.py 8 16 RATE SEED` scatters a shop of 8 cells over 8 hosts of 16 VMs, and carries out [`advise`](../docs/traffic.md) under load. Each row is one run on 969ad3ea, whose advice also weighed each pair's bytes and time in the kernel.

| Requests a second | Seed | Moves | Local before | Local after | Cores before | Cores saved |
|---|---|---|---|---|---|---|
| 800 | 32 | 112 | 12% | 94% | 1.24 | 0.71 |
| 1,600 | 31 | 107 | 7% | 94% | 2.09 | 1.17 |
| 2,400 | 33 | 112 | 11% | 94% | 3.06 | 1.72 |

A generated fleet of 1,000 hosts and 110,000 VMs, in cells of 22, starts with 0.1% of its messages local. These are two such fleets under `advise --from` of e8998362.

| `--moves` | Seconds | Local after |
|---|---|---|
| 20 | 6.8, 7.5 | 0.6%, 0.2% |
| 1,000 | 23, 22 | 5.5%, 5.2% |
| 1,000,000, of which it uses 107,000 | 52, 54 | 82.6%, 82.4% |

ByteDance has published four clusters and its own placements, in [Service-Affinity-Scheduling](https://github.com/bytedance/Service-Affinity-Scheduling). Both sides are [scored by its formula](advice.md), with no limit on moves.
The search was tuned on M1, and ByteDance's solver may do better with more time.

| Cluster | VMs | Local as deployed | ByteDance's placement | `advise` |
|---|---|---|---|---|
| M1 | 25,640 | 3.3% | 53.2% | 54.9% |
| M2 | 152,833 | 5.8% | 46.7% | 75.9% |
| M3 | 3,485 | 7.0% | 85.0% | 87.0% |
| M4 | 113,254 | 3.6% | None published | 75.8% |

### The backstop's cost

The figures above are without [the backstop](backstop.md#reference-attaching-the-backstop). Every `read` and `write` on the machine costs about 200 more instructions with it, for files and pipes too.
That is 16% of a one-byte read of a file, and 4% of a 4 KiB one. `dup` costs 153 more, and `fcntl` 189.
The table has the instructions that it adds to a `recv` or `send`. All were counted by QEMU's `-icount` on Debian's Linux 6.1.
By calculation, its maps take about 9 MiB. [The journal](backstop.md#what-it-costs) has other calls.

| On rings | On a Unix socket | On TCP, outside Nearwire | On TCP, under Nearwire |
|---|---|---|---|
| 0 | 210 | 240 | 400 |

### Method

Each trial has a fresh [lab](../docs/contributing.md#the-lab), with every VM in its own session and CPU cgroup. Each round has a fresh seed and a shuffled order of paths, and every
answer but iperf3's is checked. With `--turns`, which the meshes use by default, the paths alternate several times in each measurement, and the load stops between turns.

A figure is the median of three rounds, with the range in brackets. No round of the named commit is left out. Turns [have lengthened the tails](cost-of-the-lost-byte-fixes.md#a-second-set) of Java and Node, so the meshes were measured without them.
`large` ran alone. `faults --only leaves` and `dense-commands` had 16 cores, of which the spare host took 8. Every other scenario had 8 (`--cpus`).
**Up to four ran side by side,** so they shared caches, memory bandwidth and the kernel's locks. `tests/bench/packages.txt` lists the Debian packages that scenarios need.

`nearwire bench --help` lists more scenarios, which have no figures here. `curve` measures cores and latency as the load rises, and `tools/bench/plot_curve.py` draws its JSON.

### Scale

This page has the figures for a crowded host, a large fleet and a container's move. [Performance](../docs/performance.md) has the terms, and the dense host's method and hardware.

### A dense host

    sudo nearwire bench load --load 40 --vms 110 --connections 50000 --warmup 8
    sudo nearwire bench load --load 40 --vms 250 --connections 120000 --warmup 8
    sudo nearwire bench dense
    sudo nearwire bench peak --vms 110 --workers 24 --connections 120000 --warmup 10

Each runs Larkspur on 8 cores. `dense` has 110 VMs of four workers and 50,000 connections. A connection there lasts 30 s on average, callers change their favourite
service every 10 s, and a deploy replaces 15% of the services a minute. It is measured from 20 s after a cold start. The table is from three rounds of commit aca086ad.

| Work | Gain | Median latency over TCP's | p99 | On rings | Shared MiB | The agent's cores |
|---|---|---|---|---|---|---|
| 110 VMs and 50,000 connections, at 40% | 1.93 (1.85–2.02) | 0.64 (0.56–0.67) | 0.70 (0.61–0.81) | 99% | 296 | 0.09 |
| 250 VMs and 120,000 connections, at 40% | 1.52 (1.49–1.78) | 0.72 (0.65–0.82) | 0.78 (0.77–1.11) | 95% | 443 | 0.25 |
| `dense` at 40% | 1.09 (1.02–1.20) | 0.97 (0.84–1.13) | 1.63 (1.18–4.11) | 80% | 595 | 0.36 |
| `dense` at peak | 1.75 (1.68–1.80) | 0.49 (0.44–0.50) | 0.88 (0.88–0.90) | 84% | 799 | 0.63 |
| 110 VMs of 24 workers and 120,000 connections, at peak | 0.93 (0.82–1.02) | 0.77 (0.73–1.23) | 1.34 (1.20–1.39) | 24% | 400 | 0.32 |

**The more processes a host has, the less it gains. With 24 workers in each VM, Nearwire cost more than TCP in two rounds of three,** since nearly every connection would need [a channel of its own](too-quiet-for-rings.md).
That row is from 10 s after a start. After 35 s and with every core, [three runs of a patched build](placement-trials.md) served 0.83, 1.02 and 1.06 times TCP's peak, and gained 0.85, 1.05 and 1.08.

**`dense` at 40% gains little, and had a longer tail than TCP in every round.** Its clients give up after three tries: 15 requests failed at 40% and 12 at peak, against 11 and none on TCP, whose peak is about three fifths as high.

When 50,000 connections are busy at once (`nearwire bench pairing`), the agent of b2cfa0e3 paired 28,300 (27,000–29,100) in its best second.
Looking for stalled readers costs the agent about 5 ms of CPU time a second for 20,000 idle channels with keepalive, and about 2 ms without.

#### Against 0.4.0

Release 0.4.0 ran in the same rounds. It took 139 to 268 MiB of shared memory.

| Load | Gain over 0.4.0's | p99 over 0.4.0's |
|---|---|---|
| 110 VMs and 50,000 connections, at 40% | 0.97 (0.96–1.02) | 0.22 (0.22–0.24) |
| 250 VMs and 120,000 connections, at 40% | 1.87 (1.42–2.84) | 0.01 (0.001–0.01) |
| `dense` at 40% | 1.12 (1.05–1.21) | 0.14 (0.01–0.24) |
| `dense` at peak | 1.92 (1.72–1.99) | 0.59 (0.53–0.65) |
| 110 VMs of 24 workers and 120,000 connections, at peak | 1.43 (1.36–1.53) | 0.93 (0.72–0.94) |

#### Commands on that host

`nearwire bench dense-commands` times commands under `dense`'s load of 40%. Each round has three tries of a command, and one drain. These are three rounds of b2cfa0e3.

| Command | Median (range) of the rounds | Slowest try |
|---|---|---|
| `vm add` | 11 ms (10–12) | 13 ms |
| `vm depart` | 24 ms (20–25) | 29 ms |
| `status` | 160 ms (111–164) | 173 ms |
| `ss` | 1.6 s (1.4–1.7) | 1.9 s |
| A drain, by one `lab migrate` for each VM | 4.2 s (4.0–4.4) | 4.4 s |
| The same drain on TCP | 2.9 s (2.8–3.0) | 3.0 s |

While the commands ran, the shop's p99 was 5 to 20 ms, against TCP's 3 to 5 ms. Ten requests failed, against TCP's six.
**During the drain its p99 was 0.26 to 0.78 s, against TCP's 13 to 15 ms,** and its gain was 0.65. No request failed then.

### One agent in a fleet of 5,000 hosts

    sudo PYTHONPATH=tests/support python3 tests/fleet/measure_crowd.py 5000 110    # after make test-build

**Only one agent is real.** It has 110 VMs, each with 20 peers on other hosts. The other 4,999 hosts, of 110 VMs each, are stand-ins in one process.
The figures are the whole worker's, from one run on 8 cores of a busy KVM guest. [The journal](keepers.md#figures) has more.

| Event | Packets a second | Cores | MiB |
|---|---|---|---|
| Idle | 182 | 0.017 | 13 |
| A tenth of all VMs are replaced each minute, its own and their peers too | 444 | 0.069 | 16 |

Joining took 0.4 s, and the departure of all 110 VMs 0.8 s. A VM's crash gave its error after 0.23 s at most, also just after a reload.

### Many real agents

`tests/fleet/measure_swarm.py HOSTS` runs real agents with no VMs on one machine. Eight others watch each host, so an idle agent's traffic does not grow with the fleet.
Each row is one run on 32 quiet cores, of commit db45403f or earlier.

| Agents | Until all reach all | An idle host's packets a second | An idle agent's cores | Verdicts when one dies | When a 25th of them die |
|---|---|---|---|---|---|
| 250 | 1.6 s | 184 | 0.0025 | | All 2,400 in 1.22 to 1.45 s |
| 500 | 3.7 s | 184 | 0.0029 | 1.32 to 1.42 s | All 9,580 in 1.32 to 1.54 s |

**1,000 agents that start together on 32 cores do not form a fleet within 30 s.** [The journal](keepers.md#forming) has the runs.

### Moving a container

Nearwire adds about 70 ms to a checkpoint and restore. These are podman's own times for an idle Redis with five connections, over 16 alternating moves on two cores of a busy machine.
The ranges overlap. [The journal](moving-by-criu.md) had them by commit 1f8da01b, before this release's last changes to moves.

| Median (range) in ms | Checkpoint | Restore | Both |
|---|---|---|---|
| runc | 277 (187–318) | 286 (217–314) | 567 (492–610) |
| `nearwire-runc` | 304 (276–344) | 334 (257–407) | 636 (539–716) |

In [a soak](promises-of-0.5.0.md#the-manuals-account-of-the-soaks) of 200 moves of Redis, nginx, Go and the JVM, no byte was wrong and no connection was reset. All 100 moves that brought partners together returned them to rings.

### Measuring on many machines

Four machines of 8 cores ran 32 hosts and 256 VMs under load, on tunnels with an MTU of 1,500 that used the same cores. Their processors may differ twofold. One machine was cut off for 0.6 s and for 5 s, and another was destroyed.
In that one run no byte was wrong and no healthy connection was reset. Of 76 partners of a crash, one waited over 2 s: 2.3 s, behind a queue of 1.3 s.
With 40 hosts on each machine and no load, the fleet was calm after 6 s, and two cuts of 0.6 s brought no verdict. A longer cut was judged in 1.2 to 8.6 s. **Six verdicts of that one run were false.**

While another machine was destroyed, a host's p99 for local calls was 1.4 to 1.5 ms, against 1.1 to 6.5 ms before. With a tenth of the calls remote, it rose from 16–30 ms to 0.9 s for one second.

To measure your own machines, make a key as for [a fleet](../docs/fleet.md#joining-hosts), and run this on every machine, with its own position as `N`:

    sudo tools/lab/fleet_load.py run --machines ADDRESS,... --machine N --key-file fleet.key --mtu 59000 --start UNIX_TIME \
        --sizes 4 64 --local-share 0.85 --mix small --rate 1500 --steady 0 --watch 60 > N.json
    tools/lab/fleet_load.py sum 0.json 1.json ...

The machines form fleets of each size side by side, so every machine is compared with itself. Each runs Larkspur at 1,500
requests a second with small messages, and 15% of its calls leave the machine. TCP and Nearwire take three turns each, in shuffled order.
In the `--watch` period each machine reports once a second, so that you can destroy one and see its partners' errors.

`tools/lab/fleet_faults.py` runs the [chaos checker](promises-of-0.5.0.md#the-manuals-account-of-the-soaks) across machines, and times each error exactly.
[The journal](figures-of-earlier-releases.md#scale) has an earlier release's results on 64 machines.
