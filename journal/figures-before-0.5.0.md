# The figures before 0.5.0

[Vigils](one-look-for-the-host.md), [the shared hearth](a-shared-hearth.md), [streams on one core](streams-on-one-core.md) and [the agent's placement](the-agent-and-the-tail.md) were each measured alone.
This entry measures them together, in commit b2cfa0e3, against TCP and a5e49123, which is "before".

## Method

Each round was `nearwire bench SCENARIO --variant old=BUILD_OF_a5e49123 --paths tcp,nearwire --rounds 1 --cpus CPUS --json`, with the options in [the manual](../docs/performance.md) and no turns.
A KVM guest with 32 AMD EPYC cores ran four scenarios side by side, two with 16 cores, or `large` alone. Its cores waited 13 s in all for their host, in 20 minutes. No round is left out.

## What it shows

- **Go, gRPC, polling threads, direct streams and Larkspur at 10% and at peak gain more in every round.** A restart no longer shows in the tail, and the tails of dense hosts at 40% are far shorter.
- **A shop with 5% of its calls local fell from 1.15 to 0.85 at 40%, and its tail is no shorter.** Commit bc09cd7a, which gives no homes where rings carry under 20% of the bytes, is the suspect: one round just before it had 1.16.
- **110 VMs gain a fifth less,** for a quarter of the p99. That is the shared hearth's trade. `large` gains 5% less in every round, which we did not trace.
- **The tail is longer in every round for Go with quotas, and for the migrating shop's peak.** Both are still below TCP's.
- Node and the rate of pairing are lower in two rounds of three, and in the earlier round below. They may be real losses. `status` and the drain's gain are also worse in two.
- **24 workers in each VM lose to TCP under both commits.**

## Every round

| Work | Gain: before | Now | p99: before | Now |
|---|---|---|---|---|
| Larkspur at 10% | 1.74, 2.10, 2.04 | 2.05, 2.20, 2.27 | 0.91, 0.57, 1.22 | 0.70, 1.13, 1.74 |
| Larkspur at 40% | 3.12, 2.73, 2.97 | 3.03, 3.25, 2.92 | 0.71, 1.03, 0.95 | 0.69, 0.75, 0.97 |
| Larkspur at peak | 6.02, 5.37, 7.15 | 6.59, 6.86, 8.37 | 0.21, 0.43, 0.18 | 0.16, 0.19, 0.18 |
| Larkspur at peak, heavy mix | 4.06, 3.66, 3.85 | 3.72, 3.64, 3.94 | 0.31, 0.38, 0.30 | 0.27, 0.38, 0.31 |
| Larkspur at 40%, with 160 services on 32 cores | 2.82, 3.04, 2.78 | 2.68, 2.87, 2.64 | 0.82, 0.62, 0.66 | 0.69, 0.63, 0.62 |
| Larkspur at 40%, 85% local, migrating | 1.61, 1.64, 1.54 | 1.81, 1.82, 1.43 | 0.48, 0.67, 1.12 | 0.35, 0.68, 1.70 |
| Larkspur at peak, 85% local, migrating | 2.29, 1.92, 2.05 | 2.32, 2.39, 2.31 | 0.46, 0.68, 0.76 | 0.49, 0.82, 0.87 |
| Go's `net/http` | 2.16, 1.99, 2.12 | 2.85, 2.76, 2.63 | 0.42, 0.37, 0.38 | 0.31, 0.71, 0.37 |
| Go's `net/http`, with quotas of half a core | 2.25, 1.81, 2.54 | 2.39, 2.57, 3.48 | 0.46, 0.62, 0.20 | 0.66, 0.92, 0.21 |
| gRPC in Go | 1.64, 2.05, 1.78 | 2.37, 2.31, 2.24 | 0.33, 0.20, 0.36 | 0.39, 0.22, 0.29 |
| Go, each behind an HAProxy | 2.20, 1.94, 1.55 | 2.24, 2.06, 1.84 | 0.41, 0.37, 0.62 | 0.49, 0.41, 0.51 |
| A polling thread for each connection, as in Thrift | 1.15, 1.25, 1.04 | 1.53, 1.62, 1.36 | 1.66, 1.00, 1.62 | 1.19, 1.05, 1.90 |
| Java, with pools of blocking workers | 1.42, 1.32, 1.60 | 1.41, 1.40, 1.36 | 1.00, 2.23, 0.98 | 0.85, 0.92, 0.99 |
| Node | 1.36, 1.39, 1.38 | 1.51, 1.25, 1.15 | 1.80, 2.18, 1.30 | 0.95, 1.11, 2.11 |
| One checked stream of 4 MiB writes | 1.77, 1.82, 1.46 | 2.34, 3.75, 2.94 | 0.51, 0.56, 0.51 | 0.37, 0.43, 0.36 |
| One checked stream by `sendfile` | 0.97, 0.88, 0.83 | 1.75, 2.34, 1.97 | 0.75, 0.61, 0.73 | 0.61, 0.40, 0.72 |
| iperf3 | 2.04, 0.75, 0.91 | 5.06, 3.96, 3.16 |  |  |
| iperf3 with `sendfile` | 1.06, 1.13, 0.96 | 2.50, 2.53, 2.61 |  |  |
| A stream through HAProxy, which copies | 1.18, 1.76, 1.32 | 5.57, 4.45, 2.38 |  |  |
| A stream through HAProxy, which splices | 1.18, 0.53, 0.54 | 1.11, 0.90, 0.66 |  |  |
| Redis | 12.2, 8.88, 8.45 | 10.4, 8.64, 9.40 | 0.10, 0.11, 0.11 | 0.13, 0.11, 0.12 |
| nginx, with 1.5 KB files | 3.22, 3.39, 3.42 | 2.79, 3.54, 3.95 | 0.30, 0.34, 0.29 | 0.37, 0.34, 0.26 |
| Larkspur at 40%, 5% local | 1.07, 1.21, 1.15 | 0.88, 0.85, 0.85 | 2.71, 1.56, 1.45 | 1.83, 2.25, 1.45 |
| Larkspur at peak, 5% local | 1.03, 0.81, 0.91 | 1.04, 0.93, 0.88 | 0.94, 1.05, 1.05 | 1.08, 1.05, 1.07 |
| Larkspur at peak with no local peer | 1.06, 1.00, 1.19 | 1.12, 0.92, 0.88 | 0.94, 1.05, 0.90 | 0.86, 1.12, 1.08 |
| 110 VMs and 50,000 connections, at 40% | 2.69, 2.83, 2.89 | 2.12, 2.22, 2.31 | 2.84, 1.30, 1.68 | 0.54, 0.39, 0.37 |
| 250 VMs and 120,000 connections, at 40% | 1.81, 1.71, 1.61 | 1.65, 1.56, 1.76 | 2.25, 2.62, 2.23 | 1.27, 1.06, 0.62 |
| `dense` at 40% | 1.24, 1.32, 1.08 | 1.27, 1.24, 1.11 | 2.43, 3.72, 3.65 | 0.94, 2.82, 1.25 |
| `dense` at peak | 1.36, 1.08, 1.66 | 1.81, 1.76, 1.52 | 0.84, 1.19, 0.93 | 0.75, 0.92, 0.92 |
| 110 VMs of 24 workers and 120,000 connections, at peak | 0.81, 0.83, 0.69 | 0.82, 0.76, 0.85 | 1.16, 1.16, 1.61 | 1.43, 1.20, 1.61 |
| `dense` while commands run | 0.81, 0.85, 0.88 | 0.91, 1.01, 0.96 | 137, 20.9, 52.2 | 2.59, 1.26, 3.66 |
| `dense` while it is drained | 0.65, 0.82, 0.75 | 0.65, 0.73, 0.65 | 50.2, 13.3, 25.0 | 36.6, 19.1, 52.7 |

A row without seeds has those of the row above.

| Work | Percent on rings | TCP's requests, or GB, per CPU-second | TCP's p99, in µs | Seeds |
|---|---|---|---|---|
| Larkspur at 10% | 100, 100, 100 | 686, 709, 761 | 1384, 1483, 1499 | 3044517847, 1382631542, 1562934137 |
| Larkspur at 40% | 100, 100, 100 | 800, 855, 953 | 2605, 1925, 1958 |  |
| Larkspur at peak | 99.9, 100, 99.9 | 1522, 1452, 1320 | 33161, 31850, 33161 | 1900172752, 1325972972, 1038546314 |
| Larkspur at peak, heavy mix | 99, 99.3, 99.2 | 1125, 1242, 1123 | 48497, 36962, 44827 | 2243915995, 2246183923, 4214701516 |
| Larkspur at 40%, with 160 services on 32 cores | 99.9, 99.9, 99.9 | 841, 857, 880 | 1876, 1925, 1860 | 924871532, 1027937572, 3641956000 |
| Larkspur at 40%, 85% local, migrating | 84.2, 82.3, 82.4 | 866, 787, 921 | 7963, 6455, 3457 | 796458551, 730852823, 2246291966 |
| Larkspur at peak, 85% local, migrating | 83.9, 83.3, 82.8 | 1275, 1292, 1328 | 82313, 77070, 71827 |  |
| Go's `net/http` | 100, 100, 100 | 345, 307, 342 | 9503, 7963, 9634 | 2359699820, 2712580757, 297981038 |
| Go's `net/http`, with quotas of half a core | 100, 100, 100 | 320, 321, 253 | 5210, 5407, 13304 | 1751983108, 2667284465, 1309062397 |
| gRPC in Go | 100, 100, 100 | 293, 274, 298 | 10945, 15270, 10420 | 222830103, 2504985670, 3340415019 |
| Go, each behind an HAProxy | 100, 100, 100 | 183, 189, 224 | 10420, 13173, 8585 | 2153368487, 2097582911, 552064201 |
| A polling thread for each connection, as in Thrift | 100, 100, 100 | 822, 845, 916 | 2277, 2179, 1712 | 2167540610, 1694271466, 1713105548 |
| Java, with pools of blocking workers | 100, 100, 100 | 356, 371, 382 | 7438, 6717, 6717 | 2225586338, 510009337, 219203463 |
| Node | 100, 100, 100 | 404, 400, 461 | 5276, 5210, 4751 | 2116759653, 519621185, 726652917 |
| One checked stream of 4 MiB writes | 100, 100, 100 | 638, 394, 533 | 2343, 2277, 2441 | 1400378047, 1245777768, 1340355409 |
| One checked stream by `sendfile` | 100, 100, 100 | 538, 480, 519 | 2343, 2802, 2277 |  |
| iperf3 | 99.9, 100, 99.8 | 1.68, 2.25, 2.06 |  |  |
| iperf3 with `sendfile` | 100, 100, 96.3 | 2.48, 2.26, 2.42 |  |  |
| A stream through HAProxy, which copies | 95.5, 97.2, 74.3 | 0.543, 0.573, 0.556 |  |  |
| A stream through HAProxy, which splices | 0, 0, 0 | 0.509, 1.11, 1.06 |  |  |
| Redis | 100, 100, 100 | 44511, 50895, 51761 | 1073, 979, 1057 | 791832970, 688266687, 3141455419 |
| nginx, with 1.5 KB files | 100, 100, 100 | 20947, 22148, 19523 | 766, 627, 856 | 2234003883, 687076562, 4036432791 |
| Larkspur at 40%, 5% local | 4.54, 4.64, 4.65 | 840, 830, 863 | 2769, 2671, 2769 | 3880988345, 1892212456, 2192338827 |
| Larkspur at peak, 5% local | 4.58, 4.79, 4.69 | 1146, 1445, 1469 | 91750, 80216, 78119 |  |
| Larkspur at peak with no local peer | 0, 0, 0 | 1089, 1258, 1193 | 104333, 85459, 92799 | 520148350, 4134353708, 4115770088 |
| 110 VMs and 50,000 connections, at 40% | 99.8, 99.5, 99.7 | 908, 788, 845 | 1925, 3293, 3031 | 2651221584, 1257715589, 3232010334 |
| 250 VMs and 120,000 connections, at 40% | 96.4, 94.5, 95.7 | 702, 700, 742 | 2638, 2212, 2802 | 1413121214, 1990826279, 916267108 |
| `dense` at 40% | 81.8, 81, 83 | 609, 592, 702 | 4620, 6455, 2638 | 2237749556, 1007686566, 220714264 |
| `dense` at peak | 84.6, 84.8, 84.1 | 984, 1052, 1052 | 206569, 231735, 248513 |  |
| 110 VMs of 24 workers and 120,000 connections, at peak | 29.2, 24.8, 27.1 | 998, 1041, 1127 | 124256, 120062, 91750 | 3401159389, 3588040, 2952117074 |
| `dense` while commands run |  | 769, 682, 669 | 2671, 3981, 5341 | 3085701510, 1767117220, 2268169897 |
| `dense` while it is drained |  | 647, 615, 605 | 14615, 13435, 14877 |  |

| Work | Median latency over TCP's: before | Now | Shared MiB | The agent's cores |
|---|---|---|---|---|
| 110 VMs and 50,000 connections, at 40% | 1.02, 1.06, 0.96 | 0.53, 0.51, 0.45 | 307, 303, 301 | 0.07, 0.09, 0.09 |
| 250 VMs and 120,000 connections, at 40% | 1.20, 1.52, 1.25 | 0.80, 0.75, 0.59 | 473, 440, 457 | 0.22, 0.29, 0.21 |
| `dense` at 40% | 1.44, 1.43, 1.85 | 0.71, 0.79, 1.03 | 591, 591, 601 | 0.35, 0.39, 0.31 |
| `dense` at peak | 0.79, 1.00, 0.58 | 0.50, 0.48, 0.60 | 781, 781, 794 | 0.71, 0.70, 0.62 |
| 110 VMs of 24 workers and 120,000 connections, at peak | 1.34, 1.57, 1.22 | 1.47, 1.56, 0.77 | 490, 423, 472 | 0.29, 0.35, 0.31 |

| Figure | Before | Now | TCP |
|---|---|---|---|
| `pairing`: most in a second | 34326, 38682, 24891 | 29077, 26993, 28277 | |
| A restart: the worst second's p99, in ms | 31, 56, 52 | 1.7, 1.6, 1.4 | |
| The busiest VM leaves: the same | 843, 583, 225 | 150, 240, 62 | |
| Its lowest rate over TCP's peak | 2.27, 2.42, 2.44 | 2.47, 2.43, 2.47 | |
| `dense` at 40%: failed requests | 0, 7, 0 | 0, 11, 1 | 0, 9, 0 |
| At peak | 3, 10, 0 | 6, 42, 0 | 2, 6, 1 |
| While commands run | 0, 8, 7 | 0, 3, 7 | 0, 1, 5 |
| `vm add`, in ms | 11, 9, 11 | 12, 10, 11 | |
| `vm depart` | 24, 26, 22 | 25, 24, 20 | |
| `status` | 87, 118, 87 | 160, 111, 164 | |
| `ss` | 1797, 1735, 1918 | 1722, 1394, 1596 | |
| The drain | 3939, 4386, 3828 | 4027, 4228, 4365 | 2779, 2994, 2871 |

| Sockmap on Larkspur | Gain | p99 |
|---|---|---|
| At 10% | 1.70, 1.55, 1.50 | 0.67, 0.99, 0.75 |
| At 40% | 1.58, 1.61, 1.60 | 0.41, 0.56, 0.48 |
| At peak | 1.73, 1.65, 1.79 | 0.68, 0.74, 0.76 |

## Earlier rounds

These ran beside [the checks of the forecast](forecast.md), on slightly earlier commits. The cores waited 158 s for their host during the 259 s of a20d3fe9, and 4 s during those of 969ad3ea.

| Work | Commit | Gain: before | Then | p99: before | Then |
|---|---|---|---|---|---|
| Larkspur at 10% | a20d3fe9 | 2.03 | 2.80 | 0.66 | 0.44 |
| Larkspur at 40% | a20d3fe9 | 2.91 | 3.21 | 0.82 | 0.69 |
| Larkspur at peak | a20d3fe9 | 5.57, 6.51, 5.68 | 6.37, 6.91, 9.56 | 0.22, 0.23, 0.24 | 0.16, 0.14, 0.13 |
| Larkspur at 40%, 85% local, migrating | a20d3fe9 | 1.60 | 1.51 | 1.18 | 1.00 |
| Larkspur at peak, 85% local, migrating | a20d3fe9 | 2.08 | 2.36 | 0.53 | 0.61 |
| Go's `net/http` | a20d3fe9 | 1.84 | 2.40 | 0.40 | 0.42 |
| A polling thread for each connection, as in Thrift | a20d3fe9 | 1.20 | 1.43 | 2.48 | 2.12 |
| Larkspur at peak, heavy mix | 969ad3ea | 5.03 | 4.22 | 0.25 | 0.24 |
| Larkspur at 40%, 85% local, migrating | 969ad3ea | 1.74 | 1.73 | 1.01 | 1.01 |
| Larkspur at peak, 85% local, migrating | 969ad3ea | 1.91 | 2.25 | 0.54 | 0.66 |
| Go's `net/http`, with quotas of half a core | 969ad3ea | 2.73 | 2.78 | 0.25 | 0.33 |
| gRPC in Go | 969ad3ea | 1.83 | 2.63 | 0.30 | 0.20 |
| Go, each behind an HAProxy | 969ad3ea | 1.82 | 2.11 | 0.40 | 0.45 |
| Java, with pools of blocking workers | 969ad3ea | 1.41 | 1.19 | 1.04 | 1.16 |
| Node | 969ad3ea | 1.34 | 1.04 | 1.28 | 1.31 |
| Redis | 969ad3ea | 6.84 | 8.27 | 0.20 | 0.14 |
| nginx, with 1.5 KB files | 969ad3ea | 3.08 | 3.16 | 0.34 | 0.33 |
| Larkspur at 40%, 5% local | 969ad3ea | 1.12 | 1.16 | 0.15 | 0.10 |
| Larkspur at peak, 5% local | 969ad3ea | 0.93 | 1.03 | 1.18 | 1.09 |
| 110 VMs and 50,000 connections, at 40% | 969ad3ea | 2.67 | 1.87 | 1.22 | 0.61 |
| 250 VMs and 120,000 connections, at 40% | 969ad3ea | 1.61 | 1.62 | 2.80 | 1.08 |
| `dense` at 40% | 969ad3ea | 1.56 | 1.34 | 2.45 | 1.06 |
| `dense` at peak | 969ad3ea | 1.54 | 1.85 | 1.23 | 0.78 |

TCP's own p99 was 54 ms in that round of the 5% local shop at 40%, twenty times the usual. Under 969ad3ea, `pairing` had 32,482 against 37,299 before, and a restart's worst p99 was 1.8 ms against 36.

## Later rounds, on a starved machine

We ran b2cfa0e3 again for the doubtful rows, beside a build without the rule of bc09cd7a. **The cores waited 1,582 s for their host in 200 s,** and up to 5 of a trial's 8 were stolen, so these settle little.
They do not confirm that the rule caused the loss. Commit f59a734d removed it on the evidence above, and has not been measured on a quiet machine.

| Work | Gain: before | Now | Without the rule | p99: before | Now | Without the rule |
|---|---|---|---|---|---|---|
| Larkspur at 40%, 5% local | 0.82, 0.88, 0.93 | 1.02, 0.89, 0.95 | 0.93, 0.93, 0.92 | 69, 20, 0.04 | 27, 7.5, 0.52 | 0.69, 0.82, 0.02 |
| At peak | 0.83, 0.90, 0.99 | 0.89, 0.93, 0.94 | 0.85, 0.97, 0.90 | 1.54, 1.26, 0.92 | 1.28, 1.24, 1.10 | 1.28, 0.97, 1.15 |
| No local peer, at peak, in 8 turns | 0.99, 0.96 | 0.98, 0.98 | | 0.92, 0.96 | 0.82, 0.85 | |
| Node | 1.05, 1.29, 1.08 | 1.07, 1.17, 1.10 | | 1.47, 0.51, 1.64 | 1.45, 0.65, 1.08 | |
