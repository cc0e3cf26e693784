# A shared hearth for a crowd

**Partly replaced.** Homes remain, and [one rule for placement](one-rule-for-placement.md) now sizes them.

On the dense host, homes doubled the median latency and saved 7% of the CPU time. A trace of the scheduler showed why: each process had one core, and waited there behind others while another core was idle.
With 400 processes, a core's caches have nothing of a process by its next turn, so keeping to one core gains nothing.

One run of `nearwire bench dense`, with no deploy, went through these placements three times, for 1.5 s each. The machine's other cores were busy, and CPU time drifted by a fifth.

| Placement on 8 cores | Cores used | Idle cores woken a second | Mean wait for a core, in µs | p99.9 of that, in ms |
|---|---|---|---|---|
| No homes | 3.5–4.0 | 36,000–40,000 | 45–59 | 1.0–1.4 |
| One core each, as planned | 3.3–4.0 | 13,000–15,000 | 158–186 | 3.6–4.6 |
| One each of seven | 3.9–4.3 | 17,000–20,000 | 138–176 | 3.8–4.2 |
| Two each of six | 3.4–4.1 | 18,000–24,000 | 86–152 | 1.6–3.3 |
| **All share five** | 3.0–4.2 | 18,000–25,000 | 63–138 | 1.0–2.5 |
| **All share six** | 3.4–3.7 | 27,000–29,000 | 60–70 | 0.9–1.0 |
| All share eight, with `SCHED_BATCH` | 3.8–4.3 | 32,000–38,000 | 59–81 | 1.8–2.0 |

TCP's mean was 52 µs and its p99.9 0.9 ms, in another run. A shared hearth can beat having no homes in the tail, because the agent works outside it.

So a host with 12 processes or more for each core shares its hearth, unless they are mostly threaded or the host is full. The hearth is the load plus about its square root, which keeps the chance of waiting alike at any size.
The 12 lies between Larkspur's 5, where [sharing lost](home-cores.md), and the 14 of its 110 VMs. It was not tuned, and only 8 cores were measured.

**It trades CPU time for latency.** These are single runs, with 0.8 to 1.0 square roots.

| Larkspur | TCP | One core each | Shared |
|---|---|---|---|
| 110 VMs: cores, median and p99 in ms | 3.66, 0.55, 1.8 | 1.97, 0.81, 6.3 | 2.26, 0.46, 1.7 |
| 250 VMs, where the middle column is an older build | 4.67, 0.86, 4.0 | 2.86, 1.12, 5.3 | 2.99, 0.60, 2.4 |

## With the other changes for dense hosts

These are three alternating runs of `nearwire bench dense --load 40` on a quiet machine. The second column also has [cold turns](cold-turns.md) and [cheaper pairing](pairing-on-a-dense-host.md).

| | a5e49123 | 2ef03f79 |
|---|---|---|
| Gain | 1.32, 1.12, 1.33 | 1.35, 1.28, 1.37 |
| Median over TCP's | 1.57, 1.84, 1.68 | 0.83, 0.84, 0.88 |
| p99 over TCP's | 3.02, 4.81, 3.55 | 1.75, 1.02, 1.30 |
| Percent of bytes on rings | 75, 67, 75 | 80, 79, 82 |
| Gain in the third second of a cold start | 1.04, 1.03, 1.01 | 0.90, 0.90, 0.92 |
| Failed requests, and TCP's | 0, 0, 0 (0, 0, 0) | 1, 3, 1 (2, 8, 0) |

The failed requests were not traced. A later build, with a little more room in the hearth, ran three rounds on the busy machine.
It gained 1.12 (1.09–1.16), with a p99 of 0.97 (0.42–1.46) and up to 12 failed requests, against 6 on TCP. There a5e49123 had given 1.07 and 5.0, in one round.
