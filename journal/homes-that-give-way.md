# Homes that give way

**No thread should wait behind a home while one of its cores is idle, for longer than it would on TCP.** An affinity is a hard bound, so this entry is about who lifts it, and how soon.
A figure is the gain in requests per CPU-second over TCP's, and then p99 over TCP's, on 8 cores of a KVM guest with AMD EPYC cores and Linux 7.3.

## The problem

[The figures of 0.6.0](figures-of-0.6.0.md) had a p99 of 1.3 to 2.6 times TCP's in six kinds of work below the peak. Testers also showed [eight workers that computed on one core for a second](bugs/burst_on_many_workers_runs_on_one_core.md).
The half-idle shared home was in the product already, for crowds. [The dense host's table](where-a-dense-hosts-time-goes.md) was made first.

## Four designs in one grid

[A patched build](alternatives/the-tail/switches.patch) took each running lab through the designs in shuffled order, four or five times each, in windows of 1.2 to 3.6 s. TCP ran just before.
Four labs ran side by side on an otherwise idle machine. Each cell has the mean gain, the median p99, and the worst p99 in brackets.

- **Short slices.** A thread at home has a slice of 0.2 ms, so a long turn soon makes room for the others.
- **A canary.** For each home, a thread of the agent lives there, wakes every millisecond and puts off an alarm. If it is kept waiting for 1 ms, the alarm moves every resident out.
- **Confined only while asleep.** A thread narrows its affinity before each sleep and widens it as its turn begins, so the kernel's own balancing may move a long turn.
- **Leaving after two turns that are 1 ms late,** in place of 3 ms.

| Work, at 40% unless said | The old rules | Short slices | A canary | Late after 1 ms | Seven shared, with short slices | No homes |
|---|---|---|---|---|---|---|
| Larkspur | 2.91; 0.92 (2.90) | 2.97; 0.96 (1.12) | 2.80; 1.19 (1.51) | 2.98; 0.96 (1.57) | | |
| At 10% | 2.14; 0.45 (0.95) | 2.19; 0.53 (0.69) | 1.96; 0.49 (0.74) | | | 1.64; 0.51 (0.81) |
| With 50 µs of work | 1.48; 0.82 (0.85) | 1.48; 0.87 (0.89) | 1.38; 0.93 (1.00) | 1.42; 0.83 (18.8) | 1.40; 0.62 (1.01) | |
| The dense host | 1.35; 1.19 (1.40) | 1.39; 0.81 (1.03) | | | 1.28; 0.67 (0.87) | |
| 60 VMs of 16 workers | 1.35; 0.87 (1.61) | 1.18; 3.42 (35.0) | | | 1.21; 0.62 (1.74) | 1.13; 1.30 (13.7) |
| The chain of six | 1.33; 0.95 (1.35) | 1.38; 0.74 (1.09) | 1.14; 0.76 (0.88) | 1.35; 0.82 (1.64) | 1.18; 0.70 (0.80) | 1.09; 0.98 (1.68) |
| The stock shop | 1.22; 0.93 (1.09) | 1.18; 0.98 (1.01) | 1.10; 1.00 (1.09) | | 1.02; 0.91 (0.97) | 0.92; 1.22 (1.48) |
| JVMs | 1.33; 0.91 (1.00) | 1.38; 0.88 (0.88) | 1.24; 0.90 (1.04) | 1.34; 0.90 (0.95) | 1.17; 0.87 (0.91) | 1.06; 0.98 (1.01) |
| Node | 1.26; 0.83 (0.89) | 1.28; 0.81 (0.86) | 1.32; 0.80 (0.86) | | 1.27; 0.81 (0.87) | 1.22; 0.88 (0.96) |
| Go | 1.68; 0.39 (0.42) | 1.79; 0.37 (0.40) | 1.57; 0.46 (0.51) | | 1.66; 0.43 (0.54) | 1.72; 0.41 (0.44) |
| 5% local, on 4 cores | 1.12; 0.95 (1.19) | 1.13; 0.91 (1.01) | 1.05; 1.05 (1.16) | | All four: 1.01; 0.76 (0.87) | 0.96; 0.84 (1.16) |

- **Short slices cost nothing, and trim the worst windows.** They are kept. The row of 60 VMs is the exception, on five shared cores, and we did not trace it.
- **The canary lost.** It gave the chain its shortest worst window on single cores, but took up to 14% of the gain, since it wakes seven idle cores a thousand times a second. It cannot see a queue of short turns either.
- **Confinement only while asleep lost.** Larkspur had 2.12; 1.29 (1.90). Two more system calls a turn cost over a quarter of the gain, and a thread that waits in a queue is still confined, since it has not yet run.
- **A small shared home is not worth its rules.** With short slices, the dense host had 1.40; 1.10 on five cores and 1.28; 0.67 on seven. On all eight it had 1.23; 1.15, probably since the agent then runs among the services.
- **Larkspur's third core buys the tail.** With short slices, two single cores gave 2.87; 1.09, and three 2.63; 0.60. The p99 comes first, so single cores are now half idle too.

Two more designs were not built. A waker cannot free its peer, which is in another VM. Residents with `SCHED_IDLE` and a full affinity would keep their core, because the kernel takes it for idle, but any other work could then starve them.

## Wrong guess: that the tail was a matter of the steady state

Most cells of the old rules are under 1.0 in that grid, whose labs were warm. The long tails of 0.6.0 were measured seconds after a cold start.
At 10%, many calls then still go by TCP, and a turn takes 45 to 60 µs against 25 later. These are cold runs on a busy machine.

| Larkspur at 10%, cold | Runs |
|---|---|
| The old rules, on two single cores or three shared | A median of 1.57; 1.42, with p99 from 1.24 to 1.81 |
| Two to four single cores, as the rule alone chose | 1.40; 1.62, 1.62; 1.49, 1.65; 1.52 and 2.04; 1.61 |
| Three single cores; five | 1.89; 1.10 and 1.67; 1.03 |
| Seven shared | 1.32; 0.82 and 1.60; 0.75 |
| No homes | 1.28; 0.86 and 1.45; 0.85 |

A request's own parallel calls queue on single cores however light the load, and TCP's do not. Only the time that rings have saved can pay for that. So a light mesh shares its cores until its turns take under 40 µs.

## Who ends a burst

The one party that is sure to run during a burst is each worker, as its turn begins. It then knows how long its bytes have waited. The old rule asked for a second late turn, which a worker with one heavy request never has.
So **a thread now steps out at its first late turn,** and the kernel's idle balancing takes it from there. It stays out for twenty times the delay, so a burst that comes again finds it free.

The first few workers of a burst are not late. The agent releases those: a process that has missed a review, and then uses 1 ms of CPU time. That one rule replaces a share of 0.2 cores for event loops and a count of milliseconds for threaded processes, and it covers seats.

## Against the old rules, from a cold start

TCP, commit 32ce9088 and the same with "Make homes give way within a burst" took turns in shuffled order, with fresh seeds. Four scenarios ran side by side. No run is left out, and the dense host warmed up for only 9 s.
The machine ran nothing else, but its cores waited 72 s for their host in 460 s, against 11 s in the grid. So single tails are rough.

| Work | The old rules | The new | Goal |
|---|---|---|---|
| Larkspur at 40% | 2.67; 0.75, 2.48; 0.56, 2.57; 0.78, 2.65; 0.74 | 2.02; **11.0**, 2.19; 0.43, 2.23; 0.83, 2.31; 0.32 | 3.0; 0.9 |
| At 10%: the median of seven, and the worst p99 | 1.70; 0.81 (5.64) | 1.49; 0.68 (1.67) | |
| With 50 µs of work, of six | 1.33; 0.49 (0.63) | 1.34; 0.47 (0.60) | 1.3; 1.0 |
| The dense host | 1.07; 3.56, 1.21; 1.06, 1.09; 2.15 | 1.02; 1.97, 1.14; 1.66, 1.11; 0.94 | 1.6; 1.0 |
| The stock shop | 1.09; 1.59 | 0.99; 1.14 | 1.15; 1.0 |
| The chain of six | 1.48; 0.34, 1.45; 1.64 | 1.11; 0.78, 1.62; 1.47 | 1.3; 1.0 |
| JVMs | 1.30; 0.97, 1.24; 1.09 | 1.26; 1.00, 1.24; 1.08 | |
| Node | 1.11; 2.95, 1.33; 2.25 | 1.19; 0.80, 1.15; 0.85 | |
| 5% local, on 4 cores | 0.85; 4.95, 0.95; 1.16 | 0.95; 1.20, 0.89; 1.80 | 0.98; 1.1 |
| Larkspur at peak, of six | 8.02; 0.11 (0.14) | 7.36; 0.13 (0.23) | |

**Node's tail is under TCP's in both runs. The dense host's and the stock shop's are mostly shorter than before, and still over TCP's. Larkspur pays 12 to 15% of its gain.** Only the work of 50 µs meets both of its goals in every run.

Larkspur took four cores at 40%, and lost 8% at peak. So a second commit, "Let a home's wait be one wake-up, and spare a full host the short slices", allows 30 µs in place of 25, and cores that are 50% busy in place of 45%.
It also gives a full mesh every core before it tries anything else. **It was timed only on an overloaded machine.** There the peak gained 5.46 and 5.94 against the old rules' 6.65 and 5.54.
At 40% it had 1.85; 7.20, 2.22; 4.91, 1.66; 3.03 and 1.94; 0.51, against 1.70; 5.54, 2.02; 0.45, 2.16; 0.73 and 1.91; 0.58.

**Those long tails of Larkspur were not traced.** With the runs of a limit of 2 ms, 5 of 12 new runs had a p99 of over 3, and 1 of 8 old ones. A stall of 50 ms on any one home is enough for that, and three or four homes meet more stolen time than two.
That is a guess, and the new rules may be at fault. Two more rounds met other work on the same cores. In them the tail was as long with the default slice, and the old rules again had the shortest.

**What each way of stepping out gains by itself could not be measured in a steady load.** [A second patch](alternatives/the-tail/second-switches.patch) turned each off, for eight windows of the chain.

| The chain of six | Gain | Median p99 | The two worst |
|---|---|---|---|
| The new rules | 1.30 | 0.96 | 1.16, 1.51 |
| Threaded programs never step out | 1.32 | 0.89 | 1.65, 4.05 |
| The agent looks only at each plan | 1.33 | 0.93 | 4.18, 4.79 |
| Nobody steps out | 1.35 | 0.91 | 1.17, 4.83 |
| Neither of those two | 1.32 | 1.03 | 1.13, 1.18 |
| A turn is late after 2 ms | 1.37 | 0.98 | 1.17, 1.35 |

The planner now has 17 constants for 18. The guest's count of late turns is gone, and the agent has one rule for computing where it had two.

## What stands in the way

- **The gain of a small home is the queue itself.** Larkspur has 2.9 on two cores, 2.6 on three and 1.95 on all eight, with a p99 of 1.0, 0.6 and 0.4. No design here moved that line by much.
- **Nothing in user space can free a queued thread within a short burst.** It cannot act before it runs, and a watcher that is quick enough costs up to 14%. That needs a soft affinity in the kernel, as a `sched_ext` scheduler could give. Our kernel has none.
- **The dense host's tail is now its deploy,** on [TCP too](where-a-dense-hosts-time-goes.md). Its gain is bounded by the cost of a cold turn: no shape passed 1.40.

## Reference: the rules of homes

These are the present rules in full. The manual has the common cases.

One rule shapes the homes: **a turn may wait 30 µs for its core, on average.** With turns of length T, on cores that are busy for a share b of the time, in homes of k cores, that wait is about T × b^k / (1 − b).
Ten times a second the agent measures loads and turns, and takes the first of these that fits.

| When | Homes |
|---|---|
| A mesh would fill the host without homes | Each process has one core, and all are used. Turns would wait there in any case |
| Single cores keep to the rule and are half idle, and there are under 12 processes for each of the host's cores | Each process has one of the fewest cores, or several if it needs them. More than eight processes need two cores, and turns of at most 40 µs for each core of load, or 40 µs if the load is less |
| Turns take at most 0.3 ms, and a shared home keeps to the rule | All share every free core but one. A mesh takes that one too if the rule needs it |
| Otherwise, or if most of the load is one or two loops that each fill a core | None |

The agent's own threads keep to the cores that are no homes, until those have been too few for 300 ms, or other work starves it there. The threads that detect crashes may always run anywhere.
A host that is mostly threaded is spread over all free cores but one, since threads gain by keeping to one core and little by sharing it. It stays so until threads have a quarter of the load, and in a mesh its other processes share those cores. Nobody gets a home while threaded services with turns of over 0.4 ms have a quarter of the load.

Each thread that waits for rings moves itself home, and takes the policy `SCHED_BATCH` with a slice of 0.25 ms unless the host is full. One whose policy or slice is not the default stays out.
It steps out when a turn starts 1 ms late or has taken 3 ms, for twenty times as long and at most 2 s. A process leaves when the agent is silent for a second, and before any call that could see or pass on its affinity.
A new thread shares its parent's home if most recent ones went on to use a ring, and otherwise starts with every core. A threaded process also leaves when it fills 80% of its home, and a Go program when a turn has written nothing for 0.25 ms.
The agent releases a process that has not used its rings for 10 ms and then computes for 1 ms. It looks every 5 ms at single cores and seats, and otherwise at each plan.

Two blocking threads that take turns on one connection may instead take a *seat*: one core, which both pick from the
numbers of their channel and slot. They keep it while it halves the time that a wake-up takes.
The two ends of a stream of over half a GB a second try a seat too. Each keeps it while a byte takes no more of its CPU time, and the stream keeps two thirds of its speed.
A slower stream must keep nearly all of it. They part once a second to measure again.
