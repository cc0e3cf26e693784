# Sizing the hearth, and what made a bad round

**This design has been replaced** by [one rule for placement](one-rule-for-placement.md).

This supersedes the planner's constants in [home cores](home-cores.md), and its rule that a full host has no homes. The *hearth* is the set of cores
that are homes.

## The problem

At peak, rounds of one build gave from 1.8 to 6.4 times TCP. With 50 µs of work a call, homes made p99 worse than TCP's. The small mix once gave only
1.68 at 40%, which is what it gives with no homes at all.

Whole runs differ by more than most of these changes are worth. So the designs took shuffled turns of 1 to 1.5 s on the same processes, with
[these switches](alternatives/hearth/README.md). A figure is Larkspur's requests per CPU-second over TCP's, with the ratio of p99 in brackets. It is the
median of 8 to 14 turns, on KVM guests with 8 AMD EPYC cores. Compare figures only within a table's column, since the guests' hosts were busy.

## A bad round was a round without homes

We had taken over the finding that homes gain nothing at peak. **That was wrong.** It came from a bare ring without `SCHED_BATCH`.

| At peak | First guest | Second series | Half of the CPU time stolen |
|---|---|---|---|
| No homes | 4.05 | | |
| The planner as it was, which had homes about half of the time | 5.75 | 5.54 | |
| Homes on every core, without `SCHED_BATCH` | | 4.30 | |
| Homes on every core | 7.48 | 6.82 | |
| Homes that a process leaves after late turns | | 7.17 | 2.60 |
| The same, where late is 2.8 ms and not 0.7 | | | 3.64 |
| Homes that nobody leaves | | | 5.39 |

Two things sent the mesh away from its homes. The planner ended them whenever the load would have filled all cores but one. And when the guest's
own host stole time, turns were late, so the processes left. Away from home they woke more idle cores, which had more time stolen. Late turns *away*
from home also prolonged the absence, so they stayed away. That fits the small mix's 1.68 too, which we could not reproduce: it now gives about 3.

So late turns count only at home, the planner counts stolen time as idle, and a mesh keeps its homes on a full host. There nobody leaves for
lateness. With 1.2 to 1.7 cores stolen, that last rule alone took 5.33 to 6.09. The floor now has homes at peak too, which raised it.

**The last core stays out.** We built a hearth that takes it when the others are full (commit `255e5a0`), and took that out again.

| The heavy mix at peak, on two guests | Gain | Requests a second | p99.9 |
|---|---|---|---|
| No homes | 4.37, 3.54 | 25,600, 25,000 | 17, 16 ms |
| **Seven homes** | 5.79, 4.81 | 35,400, 40,300 | 19, 17 ms |
| Eight homes | 5.41, 4.83 | 36,700, 42,800 | 28, 34 ms |

Any other process then has to run on a home, where it outweighs a VM's share of its parent's cgroup, and a thread at home cannot go elsewhere.

**Only short turns may stay.** With 50 µs of work a call, turns at peak last 140 µs. Seven homes that nobody leaves then gained nothing (1.52 against 1.53),
and served 16% fewer requests. Hosts of four cores with 15% remote calls gained a tenth from three homes that processes could leave, and had TCP's p99 if they could not.

## The tail with longer turns

The old rule filled n cores to 0.95n − 0.4, as if they shared one queue. But each home has its own queue, and the wait there grows with the length
of a turn. A turn lasts about 25 µs in the usual mix and 90 µs with work.

| Homes, with 50 µs of work a call at 40% | None | 3, by the old rule | 4 | 5 | 6 | 4, shared by all | 5, shared by all | 5, two for each |
|---|---|---|---|---|---|---|---|---|
| Gain | 1.31 | 1.65 | 1.65 | 1.58 | 1.51 | 1.44 | 1.48 | 1.47 |
| p99 | 0.45 | 1.06 | 0.83 | 0.63 | 0.64 | 1.13 | 0.57 | 0.71 |

A fixed share of 65% would have served here, but it gives the 75% row a fourth core, which costs it 9% (2.48 against 2.71). So guests count their turns, and
the planner fills a core until a turn's expected wait is 110 µs. With 500 µs of work a call that leaves no homes, which is right: they could save almost nothing.
A mean wait of 90 µs gave the row with work six cores, and 130 µs gave it four.

The kernel's count of context switches would need no help from guests, but it mixes in the host's other work. A guest's count weighs only as much as its
measured CPU time, and is bounded on both sides.

**The agent was in the tail.** A trace of switches showed its sweeps and hole punches on the homes, in pieces of 2 to 4 ms, for 55 to 137 ms in every 4 s. A thread
under `SCHED_BATCH` cannot preempt them. The agent now keeps off the homes. With work, p99 went from 0.76 and 0.60 to 0.70 and 0.53 on two guests, and processes left half as
often. In the usual mix the change was within the noise. Dropping `SCHED_BATCH` instead did nothing for the tail, and cost 2 to 4%.

The benchmark was in the tail too: it asked for the agent's status just before each measurement. It now lets 0.1 s pass after that.

## The tail on 32 cores

With 160 services at 40%, TCP's p99 is only about 2 ms, since a turn nearly always finds an idle core. So the mean wait that the planner allows now shrinks
with the number of cores. Each line is three or four whole runs on one guest:

| Planner | Homes | Gain | p99 |
|---|---|---|---|
| No homes | | 1.35 to 1.55 | 0.59 to 0.75 |
| The old rule | | 2.50 to 3.17 | 1.66 to 2.62 |
| A mean wait of 110 µs | 4 or 5 | 2.71 to 3.27 | 1.45 to 2.07 |
| **A quarter of that** | 8 or 9 | 2.55 to 2.77 | 0.69 to 0.75 |

The shorter tail costs a seventh of the gain. Hosts of 16 cores, or of more than 32, were not measured.

## The tail at light load

On calm hosts TCP's p99 at 10% load is under 2 ms, and two homes had 1.35 times that. A request's calls run one after another there, where TCP runs
them side by side. These are medians over 4 to 8 guests:

| At 10% | No homes | Two | **Three** | Four | Two, shared by all | Two, without `SCHED_BATCH` |
|---|---|---|---|---|---|---|
| Gain | 1.57 | 2.40 | 2.59 | 2.31 | 2.32 | 2.45 |
| p99 | 0.82 | 1.35 | 1.02 | 1.03 | 1.30 | 1.71 |

The third core is free, since nearly every message wakes an idle core either way. So a light load gets three homes, though a heavier one gets two. At 2% load, one, two and three homes
could not be told apart.

## Two stable sizes

At 40%, the load is 1.42 cores on two homes and 1.68 on three, and gives 3.04 against 2.59. A smaller hearth had to fit the load as measured, so
one burst left the host on three for good. The planner now expects the saving, grows for a small excess only if that lasts, and shrinks in one step.
An expected saving of 10% still left 4 of 22 rounds on three cores, and 15% left one. Their median gains were the same.

## Widening still takes 3 to 4 ms

The aim was about 1 ms. A thread can tell a burst from a stall only by a second and a third late turn, and each takes its time. These rules were tried at 40%:

| A process leaves after | A calm guest | 0.1 cores stolen | 0.5 cores stolen |
|---|---|---|---|
| **Three to five turns that are 0.7 ms late, for 20 ms** | 3.42 (0.50) | 3.22 (0.35) | 2.47 (0.69) |
| One turn that is 1 ms late, for 4 ms | 3.31 (0.57) | 2.67 (0.50) | 1.77 (0.82) |
| One that is 1.4 ms late, for 4 ms | 3.18 (0.59) | 3.08 (0.51) | 2.17 (0.85) |
| One that is 2 ms late, for 4 ms | 3.38 (0.52) | 2.86 (0.46) | 2.95 (0.66) |
| One that is 2 ms late, for 20 ms | 3.38 (0.55) | 2.59 (0.48) | 1.91 (0.79) |

Waits of 1 ms are usual on a home that is two thirds full: the first quicker rule left 40 to 1,000 times a second. None shortened the tail, so the rule stays. A home of
two cores needs no rule, since the kernel widens at once, but it cost 12%. We did not try the quicker rules on a step in load, where p99 is already far under TCP's.

## What else did not lower the cost at 40%

Of the busy samples, waking a reader has 18%, switching 15% and the library 30%, of which 6 points are the copy.

| Design | Gain, against its own reference |
|---|---|
| Hear every channel by its bell alone, so that a wait touches no quiet doorbell | 2.66 to 2.83 against 2.72, and a tenth less at peak |
| Never yield, spin or hold a bell at home | 3.07 against 3.06 |
| Always yield and hold | 2.83 against 3.06 |
| Time slices of 50 ms, so that no timer is set for a slice's end | 2.92 against 3.04 |
| One home for the upper tiers and one for the lower, split in three places | 2.27 to 2.76 against 2.76, with longer tails |
| The middle tier on one home and the rest on the other | 2.62 against 2.76 |

## With 15% of calls remote

Here each of two hosts has four cores. With no migrations, these were tried:

| Homes on each host | None | One | **Two** | Two, shared by all | Three |
|---|---|---|---|---|---|
| At 40% | 1.42 (0.55) | 2.35 (10.3) | 1.93 (0.62) | 1.74 (1.09) | 1.72 (0.93) |

| At peak | None | **Three** | Four | Four that nobody leaves, on another guest |
|---|---|---|---|---|
| | 2.20 (0.51) | 2.32 (0.59) | 2.37 (0.66) | 1.97 (1.02), against 1.99 with none |

So placement brings the row close to its goal of 2, and migrations take it to about 1.55. The floor does not migrate. In a profile at 40% under migration, the services'
kernel time is 62% of the busy samples, and the library 19%. The agents have 5%, for pairing the moved VMs' connections again, and the lab's hypervisor 1%. Each moved VM also
takes its local calls to TCP while it is away, so 81% of bytes are on rings and not 85%. A message on TCP costs several times one on a ring, which is why those few points matter.
At peak with no migrations, the kernel has 67% and the library 20%, where the floor's kernel has 77%.
