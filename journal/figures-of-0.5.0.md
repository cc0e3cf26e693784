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
