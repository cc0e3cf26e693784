# Measuring as hosts run

This supersedes parts of [the workload](workload.md). Figures are from 8-core KVM guests (AMD EPYC, Linux 7.3), and are
requests per CPU-second over plain TCP's in the same round.

## The problem

Release 0.2.0 claimed 3.5 to 7.5 times TCP. An independent mesh, with each service in its own scheduling group and at 40%
of TCP's peak, found 1.3 times: no better than eBPF sockmap. No figure of ours was false, but the benchmark asked the
question that suited the design. It ran at peak, with all services in one group, and TCP always went first.

## What the grouping alone is worth

Release 0.2.0 at peak with the typical mix, two rounds each with the same seeds:

| The 40 services are in | 0.2.0 | Floor | TCP's own figure |
|---|---|---|---|
| One CPU cgroup | 7.8, 9.4 | 8.2, 8.6 | 1,221, 1,179 |
| A session each, which Linux groups by itself | 4.5, 4.7 | 6.4, 6.5 | 1,302, 1,242 |
| A cgroup each, under the root | 4.2, 4.9 | 6.2, 6.9 | 1,259, 1,183 |
| **A cgroup each, under one parent** | 4.0, 4.6 | 5.1, 5.7 | 1,329, 1,257 |

TCP does not care, and a ring loses half. The benchmark uses the last form. It is the least flattering, containers have
at least that depth, and it is the only form that a machine with cgroup2 alone can give a lab that must also be frozen and
counted as a whole.

## Counting CPU time

The old count was the time that the cores were not idle. Two things were wrong with it on this kernel.

- **It takes in stolen time.** In one round at 40% it read 4.99 cores for TCP, of which 1.05 had been stolen by the physical
  host. Paths that wake more cores have more stolen, so this flattered rings.
- **It misses part of each wake-up.** At 40% the cgroup was charged 2.30 cores for 0.2.0 where the cores were busy for 1.89,
  and 1.21 against 1.08 for the floor. Presumably the scheduler starts a thread's clock when it is woken, while the core
  counts as idle until it runs again; we did not trace it. The old code took the larger count only to hide rounding, and
  in fact it decided most light-load figures.

The cgroup's count misses kernel threads. So the benchmark prints both, takes stolen time out of the first, and uses the
larger. At light load that is usually the cgroup's, which is the less favourable to rings. `/proc/stat` gives idle time in hundredths
of a second for each core, an error of about 11 ms on eight, so a measurement lasts until it has 3,000 requests or 12 s.

We did not throw away rounds with much stolen time. Stolen time depends on the path, so any such rule would choose among
results. Medians over shuffled rounds do that job.

## The floor

The old bare ring spun with `sched_yield` for 200 µs, so it was no limit at light load: it used more CPU than TCP. The floor
never spins, tells readers of news only when the writer next waits, and starts each queue over when it is empty. It is
compiled into Larkspur and not preloaded, so it pays nothing for interception. Calls to other hosts use TCP in the same epoll
set, so it also bounds the rows that are 85% local.

| Over sockmap | The independent mesh | Here |
|---|---|---|
| 0.2.0 at 40% | 0.97 | 0.84 to 1.09 |
| Floor without homes at 40% | 1.30 | 1.26 to 1.29 |
| Floor with two or three homes at 40% | 1.9 to 2.4 | 1.7 to 2.4 |
| Floor at peak | 2.7 to 2.9 | 3.0 to 3.2 |
| 0.2.0 at peak | 1.4 | 2.1 to 2.5 |

So the floors agree. Two differences are not explained. TCP costs about a fifth more here against sockmap at 40%, though its
profile is flat and shows no timer or filter. And 0.2.0 does much better at peak here.

**Should it yield before it sleeps?** One round in which Nearwire, which does, beat the floor at peak (7.0 against 5.9) suggested so. It was
noise: the next two gave 3.9 and 5.0 against 4.9 and 6.0. A busy floor that yielded up to 0, 2 or 8 times gave 5.4, 5.2 and 5.5 at peak, and 2.7, 3.1
and 2.7 at 40% with two homes, in two rounds each. Beside batch jobs, yields doubled or tripled its median latency. So it never yields. A single
round on these guests can be off by a fifth.

**How many homes?** Fewer always cost less CPU, until the load no longer fits, so the answer is set by the tail. At 40%, one home
gave 4.6 times TCP with 1.7 times its p99, two gave 3.2 to 3.5 with about its p99, and three gave 2.8 with 0.9. The benchmark takes
the fewest whose p99, in a separate short measurement, is within TCP's. Choosing by the very measurement that is reported would
have picked lucky ones.

## What we got wrong

- The search for homes first had no upper end. With a noisy p99 it went on to 5 or 8 homes at 10% load, and gave a "floor" of 1.04 times
  TCP. It now stops at one more than the cores that the load took without homes.
- TCP's bound was first taken after a shorter warm-up than the trials have, and let one home pass with 1.8 times TCP's real p99.
- With a connection for each request, the client spent most of its time looking for a free port, at 2,700 requests per CPU-second on
  either path. That hid any cost of Nearwire's. The VMs now keep few sockets in TIME_WAIT.
- Trials once shared a lab, so TCP paid for idle agents, and an agent kept what it had learnt in earlier rounds. A fresh lab
  takes under a second, and also lets each path come from another build.

## How the figures moved

[The figures of 0.3.0](figures-of-0.3.0.md) supersede the last line here, and [sizing the hearth](sizing-the-hearth.md) explains the disturbed rounds.

The middle lines are of one or two rounds each, so their figures can be off by a fifth. p99 over TCP's is in brackets.

| Commit | What had changed | 10% | 40% | Peak | Shared MiB | 1 to 20 requests, prefork |
|---|---|---|---|---|---|---|
| `76ab6bf` | Release 0.2.0 | 1.3 | 1.5 (0.6) | 4.2 | 50 | 0.77 |
| `8c4e7ae` | The short path, held bells, pools that grow ahead of need | | 1.5 (0.8) | 4.3 | 178 to 222 | 0.37 |
| `ba485ee` | Homes, a price on a pool's growth, learning when rings pay | 2.7 (2.1) | 2.7 (0.7) | 3.9 to 7.0 | 58 to 82 | 0.92, a little later |
| `dc2b784` | Homes that hold through a stall | 3.1 (0.5) | 3.0 (0.6) | 4.6 | 65 to 100 | 1.00 |

The second line is the argument for running every row while others are tuned: its headline had not moved, but memory had quadrupled and short
connections had halved.

**The final runs were disturbed.** Dozens of other guests ran beside them for a while, and the hosts stole up to 4.5 of a guest's 8 cores. The first five rounds at peak gave
6.4, 4.6, 3.4, 3.2 and 1.8, with 0.1, 0.4, 1.2, 1.6 and 4.0 cores stolen from Nearwire. So we added six rounds at peak and two of the small mix, fixed those numbers
beforehand, and kept every round. A fresh 32-core guest, of which the lab had 8, gave 5.7, 5.3 and 5.6 at peak where 0.2.0 gave 2.9, 3.1 and 3.1. Stolen time
seems to cost rings more than TCP even after it is taken out of the count. We did not find out why.
