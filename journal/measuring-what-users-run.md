# Measuring what users run

A figure is the gain in requests per CPU-second over TCP's, and then p99 over TCP's. All are of release 0.4.0, on 6 cores of a KVM guest
(AMD EPYC, Linux 7.3) whose other 26 were busy. Most are one or two rounds, so distrust p99 within a factor of two.

## The problem

Larkspur is one event loop for each service, on connections that last for ever, and it was measured after a warm-up at peak. It gains 3.1,
while outside applications gain 1.0 to 1.2, and a crowded host nothing. Tuning on it could not find why.

## Meshes of stock runtimes

There are 22 services on Larkspur's call graph. A body has a size from the typical mix, up to 16 KiB, and its first bytes choose the calls.
So each service is a few dozen lines that know only their peers. The answer is the body without its first byte, since an echo would
pass a transport that gave a writer its own bytes. "Homes" is TCP with each VM pinned to one of 4 cores, or of all 6 at peak, under `SCHED_BATCH`.

| Mesh | Rounds | At 40% | Homes | At peak | Homes |
|---|---|---|---|---|---|
| Go's net/http | 2 | 1.28–1.35; 0.42–0.60 | 1.65–1.75; 1.2–1.6 | 1.43–1.46; 0.77 | 1.41; 1.0 |
| With quotas of half a core | 2 | 1.28; 0.32–0.40 | 1.66–1.76; 1.3–3.3 | 1.43; 0.73–0.79 | 1.37; 1.2 |
| gRPC | 2 | 1.19–1.25; 0.47–0.99 | 1.49–1.60; 0.37–0.88 | 1.34–1.37; 0.78–0.89 | 1.42–1.45; 1.0–1.3 |
| With quotas | 1 | 1.20; 0.39 | 1.61; 1.4 | 1.32; 0.80 | 1.43; 1.1 |
| JVM | 1 | 1.15; 1.7 | | 1.22; 0.83 | |
| With quotas | 1 | 1.15; 2.4 | 1.44; 1.4 | 1.33; 0.76 | 1.60; 0.74 |
| Node | 1 | 1.20; 6.7 in turns, and 1.44; 0.42 without | 1.34; 1.6 | 1.31; 0.79 | 1.28; 0.89 |
| Polling threads, with half of the bytes on rings | 1 | **0.81**; 1.6 | 1.32; 9.5 | **0.83**; 1.3 | 1.30; 0.59 |
| With quotas | 1 | 0.84; 1.4 | 1.33; 2.2 | 0.83; 1.2 | 1.31; 0.45 |
| Go behind HAProxy sidecars | 1 | 1.21; 1.5 | 1.38; 1.4 | 1.34; 0.74 | 1.29; 1.1 |
| With quotas | 1 | 1.39; 5.8 | 1.53; 2.9 | 1.33; 0.74 | 1.40; 0.95 |
| DeathStarBench's hotelReservation | 1 | 1.13; 0.86 | | 1.11; 0.91 | |
| Its socialNetwork | 1 | 1.00; 4.2 in turns, and 0.86; 2.2 without | | 0.96; 1.1 | |

Node under quotas was not measured. DeathStarBench was built outside the project, with tracing off, and run on the same rig.
At 40% the quotas hardly ever throttle Go. They matter at peak, and to how a runtime sizes itself.

## Making them steady

**Turns.** We ran one build as two variants of Go's mesh, for four rounds each way.

| | One over the other | Over TCP |
|---|---|---|
| One path after another, 6 s each | 0.84–1.30 | 1.13–1.65 |
| 16 turns that add up to 6 s | 0.96–1.02 | 1.27–1.34 |

So the meshes take turns by default. **But turns are unfair to homes.** A lab is idle between its turns, and the likely cause is that its hearth
shrinks then. Node, which has homes, shows it in the table above. Running the load for 0.7 s before each turn gave 1.32, but left the
median turn's p99 at 4.5, so that was not kept. Judge the tail of any change to placement with `--turns 0`.

**TCP's peak** moved from 3,200 to 4,800 a second between rounds, and every load follows it. `--tcp-peak` fixes it for a comparison, and saves a lab.

**The JVM's compilers.** One round each, with the same seed.

| Compilers, warm-up | Their CPU-seconds until and during the peak's measurement | At 40% | At peak | The round takes |
|---|---|---|---|---|
| Both, 30 s | 55–68, and 4–5 more | 1.05 | 1.30 | 142 s |
| Both, 90 s | 63, and under 0.1 | 1.19 | 1.23 | 220 s |
| **The first only, 8 s** | 1.7, and 0.1 | 1.15 | 1.22 | 69 s |

The first compiler's code serves a third fewer requests, but gives about the same gain. For both, set `_JAVA_OPTIONS=-XX:TieredStopAtLevel=4` and `--warmup 90`.

## A cold start

With `--cold`, the load at 40% is the first that the connections carry. In two rounds Larkspur gained 0.77 and 1.59 in its third second, and 2.0 to 2.2
after eight. It had 95% of its bytes on rings after 5 and 7 s. The figure is of one second with no turns, so it needs several rounds.

With 5% of calls local it gave 0.88 at 40% and 0.95 at peak, in one round.

## The dense host

Larkspur was extended, in place of a second program, so that one codec checks every byte. Its services fork workers, replace each connection
after about 30 s, and change their favourite every 10 s. A deploy replaces 15% of them a minute. It takes no turns, since connections would age
unused meanwhile. The last three rows have no expiry, shifts or deploy. All are at 40%, from 20 s after a cold start.

| VMs, workers, connections | Rounds | Steady | Third second | On rings | Agent's cores |
|---|---|---|---|---|---|
| 110, 4, 50,000 | 3 | 0.93 (0.88–1.03); 5.0 (4.1–14) | 0.77 | 42–45% | 0.29–0.36 |
| 110, 1, 50,000 | 1 | 1.37; 0.38 | 1.13 | 94%, and 95% once after 19 s | 0.16 |
| 250, 1, 120,000 | 1 | 1.19; 10 | 0.67 | 88% | 0.39 |
| 110, 24, 120,000 | 1 | **0.18**; 200 | 0.18 | 17% | 0.32 |

In the last row requests pass their timeout of 1 s, and the shop never catches up. `--timeout-ms 0` measures it without retries.

**Wrong guess: a timeout is the only retry needed.** Each request that a deploy cut off then took a second. That was 0.3% of them on plain TCP,
near enough to 1% to decide p99. A failed request is now made again at once.

On the first of those hosts `vm add` took 21 ms, `vm depart` 15 ms, `status` 1.9 s and `ss` 6.2 s. Draining it took 6.6 s, against 2.2 s on TCP.
With 50,000 connections busy at once, the agent paired 7,100 and 8,000 a second.

## Faults above TCP's peak

Larkspur with 40 VMs, at 1.5 times TCP's peak, for one round. A fault that is undone lasts 4 s. Clients try three times, a second apart.

| Fault | Usual p99, ms | Worst second's | Retries | Given up | Recovery after it, s |
|---|---|---|---|---|---|
| The agent is killed | 2.0 | 2.5 | 0 | 0 | 0 |
| Reloaded | 2.4 | 64 | 0 | 0 | 0 |
| Frozen | 3.4 | 15 | 0 | 0 | 0 |
| Restarted | 2.5 | 1,720 | 7,466 | 0 | 2 |
| Stopped | 2.1 | 3,040 | 27,500 | 862 | 3 |
| The budget is cut to 16 MiB | 16 | 3,040 | 75,700 | 8,285 | 7 |
| The busiest VM leaves, at 2.5 times | 26 | 759 | 0 | 0 | 0 |
| It crashes | 2.3 | 213 | 840 | 4 | 0 |
| A host with 3% of the calls dies | 94 | 1,590 | 4,465 | 3 | 0 |
| An unrelated host dies | 2.6 | 4.7 | 0 | 0 | 0 |

The shop recovered from each. Where clients retry, a wrong byte still ends the run, but a lost connection is only counted.
