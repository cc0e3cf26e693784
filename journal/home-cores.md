# Home cores

**Partly replaced.** Homes remain, and [one rule for placement](one-rule-for-placement.md) now sizes them.

[Sizing the hearth](sizing-the-hearth.md) supersedes the planner's constants here, and the rule that a full host has no homes.

## The problem

At 40% of TCP's peak, rings alone gave 1.6 times TCP's requests per CPU-second, and a bare ring with no checks gave
only 1.8. The same bare ring gave 3 to 4 once its 40 services were pinned to two cores. So most of the cost at such a load is not in
the transport. The kernel spreads the services over every core, each message wakes an idle core, and each turn starts with cold caches.

All figures here are Larkspur's requests per CPU-second over plain TCP's in the same round, with the ratio of p99 in brackets. They are
medians of shuffled rounds on KVM guests with 8 AMD EPYC cores. Those guests are noisy: two rounds of one design often differ by 20%, and
by more at 2% load. Trust differences that repeat across the tables, and no others.

## Who chooses: the agent, or each thread

Both designs were built on the same guest. [switches.patch](alternatives/homes/switches.patch) applies to commit bb6d7ee, and has the loser and
every switch below. Five rounds:

| Design | 2% | 10% | 40% |
|---|---|---|---|
| No placement | 1.41 (0.8) | 1.58 (0.6) | 1.60 (0.4) |
| Each thread sizes its own set of cores: wider after 4 late turns, narrower after 64 without | 1.49 (0.8) | 2.73 (1.4) | 2.66 (1.4) |
| **The agent gives each process a core** | 2.15 (1.3) | 2.52 (2.1) | 3.04 (0.6) |
| The same, with the constants that were then kept | 1.93 (1.1) | 3.10 (1.5) | 3.12 (0.4) |
| The floor, with the best number of homes found by trial | 2.74 (0.7) | 3.83 (1.4) | 3.72 (0.7) |

A thread that sizes its own set learns only from lateness, so it must be late to learn anything. That doubled the median latency at 40% (1,122 µs against
537 to 643). At 2% it takes so few turns that it had not narrowed by the time of the measurement. The agent reads CPU times, which tell it the need before anyone is late.

Giving every process the whole hearth as a shared set, and leaving the rest to the kernel, gave 2.07 at 40% against 2.76 for single cores (three rounds).

## What each part is worth

| Change, by itself | 10% | 40% | Measured on |
|---|---|---|---|
| Homes, against none | 1.51 to 2.51 | 1.68 to 2.78 | 0.2.0's guest |
| `SCHED_BATCH` while at home | 2.51 to 2.74 | 2.78 to 3.07 | 0.2.0's guest |
| The same | 2.26 (1.3) to 2.94 (0.8) | 2.47 (1.4) to 2.76 (0.6) | The new guest, which holds its bells |
| A second core from a load of 0.3 cores, not 0.55 | 2.44 (1.35) to 2.87 (0.96); the CPU figure is within the noise | | The new guest |

**Wrong guess: held bells would make `SCHED_BATCH` worthless.** Both stop a woken reader from preempting its writer. But a held bell is rung just before the writer
sleeps, and the reader still preempts it there. A wake-up from another core also sends an interrupt if it preempts. Beside a batch job, `SCHED_BATCH` raises the median latency
eightfold. That cannot happen here, since the policy comes and goes with the home, and there are no homes while no core is idle.

**Wrong guess: one core is right for 10% load.** It has the best CPU figure, and twice TCP's p99 in three series of four. The load is only half a core, but a
request's 13 calls then run one after another. The floor shows the same.

## Widening

The agent plans ten times a second, which is far too slow for a burst. Planning every millisecond would cost more CPU than a lightly loaded host uses in all.
So the threads widen by themselves: each knows from the ring's stamp how long its bytes waited, and the process leaves its home after a few late turns.

The first rule counted four late turns, and forgot one every 10 ms. One stall of the virtual machine then sent every process away at once, and coming back made further turns late.
At 10% it gave 2.74 (1.6), against 3.49 (0.95) with a count of 20. But 20 turns is too slow for a real burst. The rule now forgets with each turn that is on time, so it reacts to three to five
late turns in a row. A turn is late after 0.7 ms, so widening takes 3 to 4 ms, and misses the aim of about 1 ms. With a limit of one or two turns, a quarter of the processes were away at any time,
and 40% load gave 2.33 against 3.28 (one round). Limits of 16, 20 and 32 could not be told apart.

A long turn counts as late too. So a thread that computes for milliseconds, or that also sleeps elsewhere as Go's threads do, keeps away from homes and does not delay its neighbours.

## Why a thread moves itself

The agent could set affinities from outside, but it would race with `fork` and `exec`, and a child would then keep one core for life. A thread that narrows only itself has no such race: it leaves
before each `clone`, `exec` and `sched_*` call. That one rule also makes the home invisible, with no answer to forge. The agent only ever widens. It does so for a process that computes without waiting,
or whose session ends.

Restoring the affinity that a thread had is not enough. Since Linux 6.2 the kernel remembers a mask that was set, and a cpuset that grows later is cut down to it. So a thread whose affinity was its whole
cpuset gets back a mask of all cores.

## Left open

- An operator who sets exactly the home as the affinity, or `SCHED_BATCH` as the policy, while the thread is at home, cannot be told from Nearwire. The kernel does not say who set them.
- Homes ignore who talks to whom. Waking and switching are still 36% of the CPU time at 40% load, and about half of the wake-ups cross cores. An earlier trial on a bare ring gained 1 to 7% from putting talkers together.
- Cores are taken in the order of their numbers, with no regard to shared caches or NUMA nodes.
