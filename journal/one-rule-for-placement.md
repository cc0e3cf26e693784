# One rule for placement

**Partly replaced** by [homes that give way](homes-that-give-way.md).

**A turn may wait 55 µs for its core, on average.** The planner that applies this has 19 constants for 36, and about 240 lines for 330. It follows [a rule that did not measure better](the-square-root-rule.md).

A figure is the gain in requests per CPU-second over TCP's, and then p99 over TCP's. All are from 8 cores of a quiet KVM guest with AMD EPYC cores, at 40% of TCP's peak unless said, with two or three benchmarks side by side.

## A grid before a rule

Earlier rules were guessed and then timed whole. This time [a patched planner](alternatives/placement/grid.patch) read its shape from a file, and [a script](alternatives/placement/grid.py) took one running lab through the shapes in shuffled order, for 1.3 s each.
The build had [claims](birth.md), so nearly all bytes were on rings. These are means of three runs for Larkspur. The last two columns have two runs, since 113 s were stolen in the third.

| Homes | Larkspur at 10% | At 40% | 110 VMs | `dense` |
|---|---|---|---|---|
| None | 1.45; 0.74 | 1.60; 0.55 | 1.44; 0.68 | 1.10; 0.71 and 0.94; 10.6 |
| The old planner | 2.07; 1.01 | 2.88; 1.24 | 2.08; 1.01 | 1.23; 0.88 and 1.09; 1.05 |
| One core | 2.78; 1.56 | | | |
| One each of two | 2.40; 0.96 | 2.87; 1.25 | 2.82; 1.56 | |
| The same, and nobody leaves | 2.24; 1.26 | **3.06; 0.93** | | |
| One each of three | 2.20; 0.82 | 2.66; 0.62 | 2.57; 0.94 | If nobody leaves: 1.77; 12 and 1.66; 6.3 |
| One each of four | 2.24; 0.64 | 2.32; 0.59 | 2.38; 0.69 | 0.92; 163 and 1.13; 9.3 |
| One each of six | | | | 1.33; 4.2 and 1.05; 3.9 |
| All share two | 2.42; 0.74 | If nobody leaves: 2.91; 1.11 | If nobody leaves: 2.24; 4.9 | |
| All share three | **2.15; 0.56** | 2.47; 0.59 | 2.33; 0.75 and 2.14; 2.95 | |
| All share four | | 2.20; 0.49 | 2.02; 0.69 | 1.46; 1.36 and 1.62; 1.19 |
| All share five | | | | 1.22; 5.8 and 1.20; 1.47 |
| All share six | | | | 1.34; 0.69 and 1.27; 3.9 |

A window of `dense` may or may not hold a step of its deploy, so its tails are rough. The grid showed three things:

- **Leaving made part of the tail that it was meant to cure.** On two cores at 40%, processes that never left had a shorter p99 in each of the three runs, and gained more in two. In roomier shapes they had a somewhat longer one. A turn was late after 0.7 ms, which ordinary bursts reach. It is now 3 ms, and two late turns replace an account with three weights.
- **One figure orders the tails:** T × b^k / (1 − b), for turns of T on cores that are busy for a share b, in homes of k. With turns estimated from the loads, p99 passes TCP's at about 50 µs. Erlang's formula promises a shared home under half of that wait, but the kernel does not keep one queue.
- **A load goes with about the fourth root of its cores.** The powers were 0.2 to 0.47. So the planner can judge a shape that it is not in.

## Why a dense host gains so little

A trace of the scheduler, with claims and five shared homes, had 48,000 turns a second of 67 µs each, where TCP had 55,000 of 73. Tracing and the machine's other work lengthened both. A regression of each turn's length gave these parts.

| Part | µs | Share of turns | TCP's µs |
|---|---|---|---|
| Any turn | 37 | All | 37 |
| It began on an idle core | 9 | 40% | 9 |
| A write that wakes an idle core | 36 | 37% | 42 |
| One that queues on another core; on its own | 22; 20 | 21%; 37% | 42; 26 |

**So waking idle cores is about 10 µs of 67.** The rest is a process that finds every cache cold, since 440 of them take 110 turns a second each. The library's own code had a quarter of the busy samples. Batches cannot form at that rate, so no bell is held and no yield is tried.
The host also opens three connections for every four requests, which Larkspur with one worker does not. With three cores kept full, at 6 to 12 times TCP's p99, the gain is 1.7. **That is the roofline of placement there,** and at TCP's tail it is about 1.3 to 1.5. The goal of 1.6 needs cheaper cold turns.
In the third second of a cold start that run gained 0.85, with the agent at 0.42 cores and channels still being made. A process has no home before it has waited for rings for 0.1 s.

## Against the old planner

Each figure is one round of 2 to 6 s from a cold start, without claims. There most of Larkspur's connections are still being paired, so both planners are well below the grid. This was the rule's first form, which differs from the last in the two rows that are marked.

| Work | The old planner | The rule |
|---|---|---|
| Larkspur at 10%, **with two shared cores** | 1.59, 1.42, 1.72; 1.11, 1.06, 1.21 | 1.49, 1.32, 1.54; 1.31, 1.43, 1.45 |
| At 40% | 2.80, 2.34, 2.23; 1.61, 1.68, 1.98 | 2.54, 2.64, 2.29; 1.20, **5.06**, 1.27 |
| At 75%; at peak | 2.43; 0.09 and 6.65; 0.18 | 2.71; 0.07 and 8.95; 0.10 |
| The second after a step from 10% to 100% | 1.54, 1.73; 0.12, 0.04 | 1.63, 1.72; 0.27, 0.09 |
| On 4 cores, at 10% and 40% | 1.12; 1.42 and 1.81; 0.88 | 1.11; 1.38 and 1.87; 0.88 |
| 85% local, migrating, on 4 cores a host | 1.45; 1.43 | 1.47; 1.21 |
| 110 VMs and twice `dense`, **with single cores** | 1.66, 1.38, 1.11; 0.85, 1.13, 2.04 | 1.84, 1.31, 1.13; 1.31, 2.20, 6.06 |
| JVMs, at 40% and at peak | 1.35; 1.56 and 1.60; 0.66 | 1.39; 0.87 and 1.90; 0.56 |
| Node, likewise | 1.29; 1.00 and 1.34; 0.81 | 1.35; 0.71 and 1.21; 0.80 |
| The stock shop | 1.16; 0.92 | 1.23; 1.18 |
| The chain of six, at 40% and at peak | 1.72; 0.88 and 1.60; 0.64 | 1.70; 1.21 and 1.58; 0.65 |

The 5.06 was not traced. A wait of 85 µs, timed in the same rounds, gained no more and had a longer tail in most.

The last form was timed once, with claims, and **347 s were stolen in its 200 s.** Only gains are given where over 0.3 cores were stolen.

| Work | The old planner | The rule |
|---|---|---|
| Larkspur at 10%, in the one calm round | 1.38; 1.29 | 1.43; 0.75 |
| At 40%, three times | 2.19, 2.27, 2.59 | 2.25, 1.73, 2.65 |
| `large`, on 32 cores | 1.70 | 1.83 |
| `dense`, twice | 0.96, 0.93 | 1.12, 1.00 |
| 110 VMs | 1.51; 1.09 | **1.31; 2.05**, with the same four shared cores |
| The stock shop | 0.95 | 1.11 |
| Beside a batch job on each core, where neither gives homes | 1.60; 0.07 | 1.43; 0.06 |
| Under a quota of half the cores | 1.43; 2.37 | 1.50; 2.27 |
| Go's mesh under quotas of half a core | 1.32; 0.48 | 1.60; 0.53 |
| Go's pair with frames, at peak | 4.35; 0.23 | 4.77; 0.17 |
| Redis at peak | 15.0 | **11.4** |

In all three rounds at 40% the rule had the longer p99, by 1.6 to 2.2 times. **Leaving later probably costs something while cores are stolen,** since a stalled core holds its residents. Three rounds on a busy machine did not show it: 1.09, 0.53 and 0.70 against 1.15, 0.38 and 1.13.
Redis and its client each got two cores, and gained less in three rounds of four. The old planner had given them none, by our reading only because it could not move a wide home. One or two loops that fill their cores now get none on purpose.

## Go

A Go program had no home, because a rare fan-out ran on one core. Now its monitor, which never has one, takes the process out when a turn has written nothing for 0.25 ms.

| Work | Before | [The watchdog](a-watchdog-for-go.md) alone | With homes |
|---|---|---|---|
| `net/http` mesh at 10% | 1.35; 0.79 | 1.56; 0.96 | 1.64; 0.97 |
| At 40%, twice | 1.37, 1.31; 0.52, 0.52 | 1.58, 1.65; 0.59, 0.50 | 1.73, 1.76; 0.56, 0.51 |
| At peak | 1.48; 0.78 | 1.50; 0.77 | 1.52; 0.72 |
| gRPC mesh | 1.29; 0.34 | 1.38; 0.35 | 1.37; 0.34 |
| One `net/http` pair | 1.75; 0.88 | | 2.03; 0.93 |
| Pairs at peak: frames, `net/rpc`, `net/http` | 5.32, 2.19, 1.67 | | **4.45, 2.11, 1.51** |

The loss of the pairs at peak came and went in later rounds: frames gained 3.9 to 5.4 with the watchdog, and 4.4 to 5.2 without. The two other pairs were not timed again.

| Median µs of [a handler](alternatives/fan-out/fan.go) | TCP | The watchdog alone | With homes |
|---|---|---|---|
| 2.7 ms in eight parts, at one request in 40; in 400 | 1,567; 1,552 | 1,764; 1,804 | 1,854; 1,820 |
| A spin for another goroutine, at one in 40 | 230 | 446 | 439 |
| A deadline that is moved to 2 ms | 2,357 | 2,361 | 2,361 |

So a home adds next to nothing to a rare fan-out, which it used to treble. The watchdog's 0.2 to 0.3 ms remains.

## Wrong guesses

- **That the rule would make the exception for crowds needless.** In the grid, 110 VMs did best on single cores. From a cold start, and on the dense host, they again had up to three times the tail of a shared home. This is the third time that it has been measured.
- **That two shared cores are enough at 10%.** They are once rings carry everything. From a cold start the third shortened p99 in all three rounds.
- **That a peak which fades by 7% at each plan is patient enough.** A test with a load that wavered by a tenth changed the hearth at every other plan.

## What went

The share of bytes on rings, the wait that shrank on larger hosts, the counts of tight and roomy plans, and the three rules for taking the last core. Bytes on TCP make turns longer, which the rule sees.

## The bursts under migration

With 240 migrations a minute, two runs had a p99 of 6 and 12 ms against TCP's 2 and 3, and a p99.9 of 36 and 42 ms against 7 and 37. The longest pauses were 60 and 102 ms, against 11 and 54.
**The guess was a retransmission timer,** since 200, 400 and 800 ms add up to the 1,400 that had been seen. But no VM's kernel counted a timeout in three runs, and no link dropped more than about one frame for each VM, on either path.
So the tail here was of the size of the lab's own pauses. No burst of seconds came, and those of 1,400 ms, which were seen while up to half of the cores were stolen, are still not explained.

## Reference: the rules of homes

These were the rules at the time. [A later entry](homes-that-give-way.md#reference-the-rules-of-homes) has the present ones.

A lightly loaded host spends much of its CPU time waking idle cores. So the agent gathers its processes on a few cores, within the operator's affinity.
One rule decides how few: **a turn may wait 55 µs for its core, on average.** With turns of length T, on cores that are busy for a share b of the time, in homes of k cores, that wait is about T × b^k / (1 − b).
Ten times a second the agent measures loads and turns, and takes the first of these that fits.

| When | Homes |
|---|---|
| The load is light | One core. Above a quarter of a core, a mesh of many services shares three |
| Single cores keep to the rule, and there are under 12 processes for each of the host's cores | Each process has one of the fewest cores, or several if it needs them |
| A mesh would fill the host without homes | The same, on every core. Turns would wait there in any case |
| A shared home keeps to the rule | All share the fewest cores that are [at most 45% busy](the-dense-tail.md), or all that may be homes |
| Otherwise, or if most of the load is one or two loops that each fill a core | None |

Except on a full host, one free core stays out. The agent's own threads keep to the cores that are no homes, until those have been too few for 300 ms, or other work starves it there. The threads that detect crashes may always run anywhere.
A host that is mostly threaded is spread over all cores that may be homes, since threads gain by keeping to one core and little by sharing it. It stays so until threads have a quarter of the load, and in a mesh its other processes share those cores. Nobody gets a home while threaded services with turns of over 0.4 ms have a quarter of the load.

Each thread that waits for rings moves itself home, and takes the policy `SCHED_BATCH`. A process leaves when two turns close together are 3 ms late or long, when the agent is silent for a second, and before any
call that could see or pass on its affinity. A new thread shares its parent's home if most recent ones went on to use a ring, and otherwise starts with every core. A threaded process also leaves when it fills 80% of its home.
If it computes for 10 ms without using a ring, the agent releases it. A Go program leaves when a turn has written nothing for 0.25 ms, since its collections and fan-outs need many cores at once.

Two blocking threads that take turns on one connection may instead take a *seat*: one core, which both pick from the
numbers of their channel and slot. They keep it while it halves the time that a wake-up takes.
The two ends of a stream of over half a GB a second try a seat too. Each keeps it while a byte takes no more of its CPU time, and the stream keeps two thirds of its speed.
A slower stream must keep nearly all of it. They part once a second to measure again.
