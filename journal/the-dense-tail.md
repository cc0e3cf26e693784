# Where the slowest requests wait

## The problem

[Against 0.5.0](claims-against-0.5.0.md), the dense host gained 1.38 to 1.66 at 40% of TCP's peak, but with 3 to 11 times TCP's p99. The stock shop had 1.2 to 2.1 times, and Larkspur 1.03 to 1.19.
We suspected the size of the shared home, and then the pace of desks after a deploy.

A pair of figures is the gain in requests per CPU-second over TCP's, and then p99 over TCP's. All are from 8 cores of a KVM guest with AMD EPYC cores, at 40% of TCP's peak.

## The trace

[A patched Larkspur](alternatives/placement/tail-switches.patch) noted when each call and reply was sent and received, while `perf record -k mono` took `sched_switch` and `sched_wakeup`.
For each request we followed the child call that came back last, and charged each moment to the state of the thread that the request was waiting for.
Each row is a mean in µs, from one window of 2.5 to 4.2 s of 83b94e26. The machine's other cores were overloaded, and tracing lengthens every turn.

| Requests | In all | Running | Queued behind a service's short turn | Behind a turn of over 0.5 ms | The rest |
|---|---|---|---|---|---|
| The dense host on five shared cores: typical | 1,003 | 307 | 610 | 0 | 86 |
| Its slowest 1% | 7,331 | 418 | 5,532 | 1,101 | 280 |
| The same, in a window with a larger deploy | 17,374 | 1,522 | 7,352 | 6,437 | 2,063 |
| Larkspur on two single cores: typical | 671 | 169 | 455 | 0 | 47 |
| Its slowest 1% | 3,850 | 325 | 3,384 | 13 | 128 |
| Larkspur on TCP: typical | 503 | 382 | 46 | 0 | 75 |
| Its slowest 1% | 1,427 | 728 | 422 | 175 | 102 |

**The slow requests waited in the run queues of their homes.** For 79% of that time on the dense host, every home was busy and another core was idle. For Larkspur it was 71%.
The column for running is the limit: with a core free for every turn, a request would take 0.2 to 0.4 ms, and about 0.1 ms more to wake those cores.

- **The rule's formula was wrong for shared homes.** With five cores at 65% and turns of 56 µs, T × b^k / (1 − b) is 19 µs, and the measured mean wait was 106. The formula for single cores gives 104.
  A request's 20 or so turns come together, and for 55% of a typical request's time in a queue another core of its home was idle.
- **A deploy makes three bursts:** the old service exits and its callers close, the new one connects, and its callers connect. Each has 20 to 70 ms of long turns, mostly in the kernel's `tcp_close` and `connect`.
  TCP has the same work, and three or four idle cores for it. The home had one and a half.
- **Leaving cannot help a crowd.** A process leaves after two late turns, but it has a turn only every 9 ms, so the burst is over by then.
- **Desks, held bells and page faults did not show.** The thread that a slow request needed was asleep for 0.3 to 9% of its time.

## The dense host's grid

The patch also lets a file choose the shape. Each of eight labs went through the shapes in shuffled order, for one deploy of 4 s each, with four benchmarks side by side on an otherwise idle machine.
TCP's p99 is the median of four such windows in its own lab, and was 2.0 to 5.2 ms.

| Homes | Mean gain | Median p99 | Every p99 |
|---|---|---|---|
| The old rule, which took four shared cores | 1.36 | 2.3 | 0.87, 1.65, 1.85, 2.11, 2.46, 2.64, 2.74, 3.16 |
| Five shared | 1.40 | 1.8 | 0.81, 0.90, 0.94, 1.74, 1.77, 1.78, 2.12, 4.81 |
| Six shared | 1.35 | 1.0 | 0.37, 0.58, 0.76, 0.82, 1.23, 1.44, 1.66, 2.18 |
| **Seven shared** | 1.31 | 0.75 | 0.35, 0.40, 0.51, 0.61, 0.88, 1.29, 1.61, 5.75 |
| All eight, so only `SCHED_BATCH` is left | 1.29 | 1.6 | 1.09, 1.19, 1.20, 1.49, 1.69, 1.94, 2.20, 5.10 |
| None | 1.18 | 1.5 | 0.55, 1.12, 1.31, 1.50, 1.50, 1.63, 2.10, 3.98 |
| Seven, without `SCHED_BATCH` | 1.20 | 0.78 | 0.36, 0.68, 0.88, 0.99 |
| Overlapping pairs among six | 1.41 | 1.4 | 0.78, 1.05, 1.77, 2.23 |
| Five shared, with slices of 200 µs | 1.42 | 1.1 | 0.55, 0.77, 1.45, 1.47 |
| Six, likewise | 1.33 | 0.72 | 0.38, 0.49, 0.60, 0.70, 0.74, 0.89, 1.22, 18.4 |
| Seven, likewise | 1.31 | 0.59 | 0.30, 0.55, 0.63, 0.82 |

**Most of what a shared home gains here comes from `SCHED_BATCH`, and little from its being small.** So a shared home is now at most 45% busy, or has all cores but one. That needs no new constant.

**Wrong guess: that no homes would be the safe choice.** Without a core of its own, the agent runs among the services and outranks them. After a VM stops, its threads use more than a core for 50 ms, several times.
We take that to be why both rows with no spare core have a longer tail than TCP's.

Short slices, by `sched_setattr`, look like a further gain. They are not in the product. The windows are too few to show it, and leaving would have to restore a slice that the kernel does not tell apart from its default.

## Larkspur

These are from the same runs, in windows of 2.5 s.

| Homes | Mean gain | Median p99 | Range of p99 | Windows |
|---|---|---|---|---|
| The rule: two single cores, and at times three | 2.52 | 0.91 | 0.47 to 1.23 | 8 |
| Two single cores | 2.77 | 0.97 | 0.62 to 1.53 | 8 |
| The same, and nobody leaves | 2.73 | 1.15 | 0.68 to 2.38 | 8 |
| The same, with slices of 200 µs | 2.70 | 1.0 | 0.48 to 1.19 | 4 |
| Three single cores | 2.38 | 0.77 | 0.28 to 0.98 | 8 |
| Overlapping pairs among three | 2.43 | 0.59 | 0.25 to 0.67 | 4 |
| Two shared | 2.41 | 1.6 | 0.76 to 2.08 | 4 |
| Three shared | 2.24 | 0.58 | 0.39 to 0.78 | 4 |
| None | 1.58 | 0.47 | 0.21 to 1.73 | 4 |

**No shape has the goal's 2.8 and 0.9 together.** Two cores that are 55% busy have about TCP's tail, and a third costs 14% of the gain. We left this as it was.
What stands in the way is the length of a turn, 28 µs: only a shorter one makes two cores less busy.

## The stock shop

Its threaded processes have about half of the load, which is where the planner's line lay. A log of its plans showed it changing between single and shared cores about every third plan, and each change moves every process.
On single cores, 1,194 turns in 3.5 s waited for over 1 ms, against 367 on TCP. They were mostly behind HAProxy, the JVM's compiler and gunicorn. These windows of 2.5 s are from eight more labs.

| Homes | Mean gain | Median p99 | Range of p99 | Windows |
|---|---|---|---|---|
| The old rule | 1.16 | 1.19 | 0.86 to 11.35 | 24 |
| A threaded host stays so until its threads have a quarter of the load | 1.18 | 1.23 | 0.84 to 2.42 | 24 |
| **Threaded processes have single cores, and the others share all seven** | 1.21 | 0.94 | 0.70 to 1.42 | 24 |
| All share seven | 1.07 | 0.90 | 0.61 to 1.15 | 8 |
| Overlapping pairs among seven | 1.08 | 1.04 | 0.89 to 1.49 | 8 |

**Wrong guess: that the changes of shape made the tail.** Ending them gained nothing by itself. A third of that row's windows came first after the warm-up, while the JVM probably still compiled, so the row is somewhat too harsh.
What helped was to let event loops and workers go to whichever core is idle. The planner now has both changes, the second for meshes only.
The third row's shape was forced. The planner also ends all homes while one process overfills its core, so its own tail may be longer.

Two runs in paired turns on a busy machine agree. The old rule had 0.99; 1.49 and 1.00; 1.69, and the third row's shape 1.04; 1.20 and 1.10; 1.26.
With no homes, four windows had a gain of 0.85 to 0.98 and a p99 of 1.06 to 1.57, so rings alone do not give this shop a shorter tail.

## What it costs

The old rule and f4d77731 took turns in one lab, with three or four windows each. The dense host had four labs. That commit does not yet let a threaded mesh's other processes share.

| Work | The old rule | Range of p99 | The new rule | Range of p99 |
|---|---|---|---|---|
| The dense host, on four cores and mostly six | 1.45; 1.8 | 1.21 to 11.4 | 1.28; **1.16** | 0.58 to 10.0 |
| 110 VMs of one worker, on three and five | 2.42; 1.39 | 0.88 to 1.62 | **1.72**; 0.51 | 0.45 to 0.98 |
| Node's mesh | 1.29; 1.27 | 0.73 to 1.58 | 1.20; 0.73 | 0.70 to 0.76 |
| The chain of six, which is half threaded | 1.57; 0.58 | 0.57 to 0.71 | **1.42; 1.07** | 0.65 to 1.53 |
| Go's mesh, in the same shape | 1.69; 0.44 | 0.41 to 0.52 | 1.68; 0.48 | 0.43 to 0.50 |
| Larkspur on 4 cores, likewise | 2.46; 0.28 | 0.24 to 0.28 | 2.37; 0.29 | 0.26 to 0.34 |
| Larkspur at 10%, likewise | 1.80; 0.67 | 0.64 to 0.72 | 1.69; 0.88 | 0.55 to 2.28 |

The last three rows show the noise, since their homes did not change. Loads at their peak and Redis were not timed.

**The dense host still misses both goals, of 1.6 and 1.0,** and the shorter tail costs it 4 to 12% of its gain. 110 VMs pay 29%, which is more than their tail needed.
Two things stand in the way. An affinity is a hard bound, so a burst cannot spill from a small home onto idle cores. And no shape gained over 1.45 on average, since a cold turn takes 45 to 50 µs wherever it runs.
The next trials would be short slices, and a seventh core for a crowd of several workers.

## A margin that grows with the root of the load

To win back the gain of 110 VMs, we tried a shared home of at least L + 1.4 √L cores for a load of L, in place of the 45%. It is one changed condition in `Planner::choose`, and was not kept.
These are single rounds on a busy machine, with up to 0.22 cores stolen and no run of the present rule beside them.

| Work | Homes | Gain; p99 |
|---|---|---|
| 110 VMs of one worker | 4 | 1.65; 1.34 and 1.49; 1.05 |
| The same, with a factor of 1.2 | 4 | 1.37; 0.64 |
| The dense host | 6 | 1.31; 0.90 and 1.07; 2.73 |

None beat the 1.72 that five cores gave on an idle machine, but runs this noisy do not settle it.
