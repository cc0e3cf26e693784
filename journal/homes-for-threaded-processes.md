# Homes for threaded processes

**Partly replaced.** Homes remain, and [one rule for placement](one-rule-for-placement.md) now sizes them.

The first design tripled the p99 of an outside application, and could not answer a silent burst. It is in
[threaded.patch](alternatives/homes/threaded.patch), which applies to commit eb40ef33. [The adopted one](#the-adopted-design) is at the end.

A figure is the gain in requests per CPU-second over TCP's, and then p99 over TCP's. The scenarios are in
[measuring what users run](measuring-what-users-run.md).

## The problem

Go, gRPC and JVM meshes gain 1.15 to 1.3. Plain TCP gains 1.5 to 1.7 on the first two once each process is pinned to one core, so most
of their cost is threads that wake each other across cores. Three things keep them from homes:

- The loader never judges the seccomp filter, so a static program may not set its affinity.
- A long gap between a thread's waits counts as a late turn. A Go thread or a pool's worker sleeps on a futex in that gap, so it always looks late.
- Away from home such a mesh uses too many cores for the planner to offer it any. At home it would fit.

## The design

Each thread still moves only itself, so no child can inherit a home. Having one thread move all the others was considered and not built:
it races with `clone` and `sched_getaffinity` in those others, and it would confine collectors and compute pools that never touch a ring.

A process is *threaded* if two of its threads have reviewed their home within a second. Then:

- The length of a turn is ignored. A turn is late if its oldest bytes are 5.6 ms old.
- Every 10 ms a waiting thread reads the process's CPU clock, and the process leaves if it has used 80% of its home.
- A mesh of such processes keeps homes on all cores but one, whatever its turns, and fills them to a third at most.

## How it got there

Go's mesh at 40% on 6 cores of a busy machine, one run each.

| Step | Result |
|---|---|
| Before | 1.38; 0.43 |
| The loader, no long turns, the CPU clock | 1.91; **30**, and 1.56; 35 |
| Lateness by the bytes' whole age | 1.35 to 1.57; 0.8 to 1.9 |
| The planner keeps a threaded mesh's homes | 1.96; 0.60 |

**Wrong guess: only the time since a wait began should count,** as for an event loop. Behind a backlog Go polls without sleeping, so no
turn was ever late, and the mesh stayed on too few cores for 100 ms. After that was mended the planner gave and took the homes in turn.

## What each part gives

On 8 quiet cores, with three other benchmarks on the machine's other 24. Medians of three rounds of 3 s, or six for the JVM and Larkspur.
The limit of a third was added afterwards, for the p99 under quotas, and is not in this table.

| | Before | Threaded | Late after 2.1 ms | [Threads that only write move too](alternatives/homes/threaded-writers.patch) |
|---|---|---|---|---|
| Go at 40% | 1.29; 0.50 | 2.00 (1.86–2.13); 0.94 (0.58–1.03) | 2.02; 1.00 | 2.06; 0.93 |
| At peak | 1.29; 0.83 | 1.88 (1.46–1.95); 0.91 | 1.84; 0.80 | 1.69; 1.00 |
| At 40% under quotas | 1.31; 0.56 | 2.27 (2.14–2.40); 1.31 (1.08–1.80) | 2.13; 1.39 | |
| gRPC at 40% | 1.28; 0.54 | 1.80 (1.62–1.88); 0.76 (0.54–1.27) | | 1.89; 0.76 |
| At peak | 1.37; 0.74 | 1.69 (1.60–1.72); 1.01 | | 1.71; 1.01 |
| JVM at 40% | 1.32 (1.04–1.59); 0.97 | 1.46 (1.09–1.59); 0.96 | 1.39; 1.00 | 1.58 (1.36–1.78); 1.48 |
| Sidecars at 40% | 1.38; 1.03 | 1.74 (1.55–1.91); **1.75** (1.74–2.28) | | 1.67; 2.04 |

## What it costs elsewhere

The whole patch at 40%, on 6 cores of a busy machine. Each figure is one run.
[The wide form](alternatives/homes/threaded-wide.patch) gives a threaded process a core for each quarter of load, and leaves at 60% or after 2.1 ms.

| | Before | Threaded | Wide |
|---|---|---|---|
| DeathStarBench's hotelReservation | 1.15; 0.62 | 1.42; **2.3**, and 1.22; **2.6** | 1.16; 1.8 |
| One pair on gRPC | 1.48; 1.08 | 2.04; **3.4**, and 1.24; 1.2 | 1.32; 2.0 |
| One pair on net/http | 1.42; 0.97 | 2.05; 1.6 | |
| Mesh of polling threads | 0.82; 1.7 | 0.81; 2.6 | |
| Go's mesh under quotas, at 20% | 1.19; 2.0 | 1.63; 1.95, or 1.79; 2.3 without the limit of a third | |
| Go's mesh | | | 1.75; 0.88 |

The pairs and memcached did not change at peak. Batch jobs, Node and a step in load were not tried.

We did not profile the tails. The meshes that keep a short one have services under half a core whose calls take some 100 µs. Hotel's
requests take 5 ms, and its collector runs on every core that it can. By reading, a burst in which no message arrives and no thread polls
is noticed only by the agent, after 100 to 200 ms.

## Roomier homes

[roomy.patch](alternatives/homes/roomy.patch) fills homes to 40% while two cores are spare. It was measured on top of the threaded design,
which Larkspur's single threads do not meet. It shortens the tail, but misses 0.6 and costs a sixth of the gain, so it is not adopted either.

| Larkspur | Before | Roomy |
|---|---|---|
| At 40% | 2.73 (2.60–3.40); 0.94 (0.40–1.10) | 2.28 (1.94–2.71); 0.68 (0.37–2.08) |
| At 10% | 1.90 (1.69–2.25); 0.92 (0.39–2.72) | 1.96 (1.72–2.31); 0.69 (0.35–3.45) |

Both had three homes at 10%, so that row shows the noise.

## The adopted design

Most of Go's gain now comes from [running on one thread](go-on-one-thread.md), which pins nothing. Homes add a tenth at 40%, and a fifth to a third at peak.
They are the first design and the writers' hook, with these changes. Each figure is one short round on a busy machine.

| What we saw | The change |
|---|---|
| Hotel at 20% fell from 1.71 to 1.59 with homes | Go leaves for each collection, and nobody has a home while long threaded turns have a quarter of the load |
| A silent burst waited 100 to 200 ms | The agent glances every 10 ms at processes that have stopped judging their homes. We did not time this |
| With a load that pauses, the JVM's p99 was 73 ms, against TCP's 5 | The hearth is as wide as it can be: 62 ms. One very late turn ends the home: 23 ms |
| A trace then showed all 24 services on two cores after a pause | Idle loads say nothing, so nobody moves while the load has fallen: 7.5 ms |

| At 40% | No homes | Homes | TCP, pinned |
|---|---|---|---|
| Go, three rounds with no turns | | 2.17 to 2.35; 0.27 to 0.45 | 1.63 to 1.86; 1.2 to 1.7 |
| Go with turns; under quotas | 1.97; 0.26, and 1.93; 0.20 | 2.18; 0.53, and 2.22; 0.20 | |
| gRPC, two rounds | | 1.97 to 2.03; 0.28 to 0.43 | 1.69 to 1.74; 0.8 to 1.4 |
| JVM, with turns and without | 0.93; 1.11 | 1.31; 1.29, and 1.33; 1.36 | |
| Sidecars, which had 1.35; 1.49 | | 1.75; 0.53 | |
| Hotel, with turns and without | 1.51; 0.70 | 1.53; 0.60, and 1.24; 1.18 | |
| Hotel at 20%, likewise | 1.46; 0.87 | 1.62; 0.86, and **1.03; 1.55** | |

Hotel's rounds without turns ran beside a build and tests on other cores, and were not repeated. Earlier rounds of the JVM gave up to 1.51. With 99% of its time at home
it gave 1.41, so homes cannot take it to 1.7.

## What else was tried

[New threads that inherit the home](alternatives/homes/inherited.patch) took the mesh of polling threads from 1.02 to 1.72, with a p99 of 1.19. But three rounds without
turns had **5, 18 and 26** times TCP's p99, so we took it out. We did not find the cause. A thread that lives for one request never judges its home, and
the household's lock was held across `clone`.

[No yields on a home with room](alternatives/homes/no-yields-at-home.patch) gave Larkspur 2.43 (2.24–2.58) against 2.33 (2.29–2.61), which is within the noise.
