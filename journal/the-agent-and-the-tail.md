# The agent and the tail

## The problem

Under 60 migrations a minute, the shop with 85% of its calls local had twice TCP's p99 at 40% load, and gained 2.16 at peak. A restart of the agent gave a second with 19 to 34 times the usual p99.
On a dense host, commands took the p99 to about 200 ms. None of this had been traced.

## Method

A patched Larkspur wrote down each request's start and latency, while `perf record -k mono` sampled every core. We then listed what each core ran in each 10 ms that had a slow request.

**Most figures here are from four cores of a busy KVM guest, and are noisy.** One host with a remote share was imitated by keeping that share of its connections on TCP with a socket option.
There were two sets on a guest of 32 cores, with four scenarios side by side. The first is of a5e49123. In the second, the cores waited 320 to 670 s for their host in each round of 110 s,
and TCP's own p99 was up to 12 times the usual. So only its peaks and drains are given. Its tails went both ways: the changed build was worse in three of the six migrating rounds at 40%, and in one of the three with commands.
**The finished changes have not been measured on two hosts of four quiet cores.**

## The bounds

These are the first set's three rounds: gain, with p99 over TCP's in brackets. The floor is bare queues with fixed homes, no agent and no migration.

| 85% local | Migrating | Not migrating | The floor |
|---|---|---|---|
| At 40% | 1.64 (1.1), 1.56 (3.8), 1.59 (1.9) | 1.87 (0.70), 1.76 (0.82), 2.01 (0.91) | 1.94 (0.81), 2.93 (1.7, on one core), 1.94 (1.8) |
| The same without homes | 1.22 (2.3), 1.25 (1.0), 1.32 (0.80) | 1.60 (0.32), 1.27 (0.52), 1.16 (1.0) | |
| At peak | 1.85, 2.91, 1.86 | 2.11, 2.16, 2.08 | 3.13, 2.92, 3.01 |

So the floor itself missed the goals of 2.0 with a p99 of 0.8, and 3.3. The two agents took 0.18 to 0.22 of about 2.7 cores while migrating, and 0.13 otherwise, since rare connections were still pairing.

In a settled host at 40%, TCP's calls took 24% of the CPU time, bells 14%, the kernel's waits 16%, the library 21% and the shop 11%.
**Wrong guess: a wait that mixes rings and TCP is dear.** A request makes 4 writes to TCP, rings 15 bells and waits 15 times, so almost no call is made only to look at the kernel's sockets.

## Which requests were slow

| Cause | Evidence |
|---|---|
| The agent's threads ran on homes. They have niceness -15, and a service can neither preempt them nor leave | After a restart they had all four cores for 60 ms. The agent kept off homes only if two cores were left, and only from its first plan |
| The benchmark let each agent run on the other host's cores, and left a migrated VM on its old host's | By reading. No real host does either, so the benchmark now confines both, on every path |
| A stop ended all homes. Services then ran on the new worker's core, and waited behind it | Waits of 20 to 56 ms beside idle cores |
| A VM that returns takes hundreds of slots at once, at about 35 system calls each | About as many slow requests as in the pause, 50 to 130 ms after it |
| `ss` took 3.4 CPU-seconds for 100,000 sockets, on every core | Most of it made, parsed and freed JSON |
| The lab's pause of 10 to 15 ms, against 8 to 10 on TCP, and a lost packet's 200 ms | About 0.4% of the requests. This remains |

## What each change gained

**The agent stands aside.** It keeps to the cores that are not homes, even one, and starts there. It does so for terms of 300 ms, which a plan renews only while the agent has time to spare.
A thread that may run anywhere ends the term, so neither a burst of sweeps nor a real-time thread on that core can make a crash's errors later than that.
The planner used to give up a home whenever the agent used the spare core, so that time now counts as idle.

**Busy event loops keep their homes at a stop.** An idle process would never notice that no agent follows, so a process must answer three plans in 60 ms. One that stops waiting for rings for good in the next second keeps its home, as after a kill.

| A restart at about 3,600 requests a second: the worst second's p99 in ms, with the usual | Rounds |
|---|---|
| Before | 64 (5.7), 78 (2.5), 59 (8.5) |
| The agent stands aside | 34 (4.3), 34 (5.1), 6.7 (2.4) |
| And homes are kept | 3.7 (3.5), 4.6 (5.9), 2.7 (2.5) |
| Not adopted: homes end, and the worker starts on one core | 46 (4.6) |
| Not adopted: homes end, and the agent always takes as few cores as it needs | 44 (2.5) |

**Taken out again: an arrived VM's quiet connections return twelve at a time.** Those with a call every 10 ms did not wait. Of 18,400 requests through ten migrations, these took over 5 ms in the half second after a return.
The runs alternated, and the first two paced ones were of a sketch that paced every VM.

| | Slow after a return | p99, ms |
|---|---|---|
| At once | 73, 871, 44, 51 | 4.8, 117, 5.6, 6.7 |
| Paced | 6, 72, 8, 14 | 3.8, 4.8, 2.8, 4.1 |

Before any change, three such runs had a p99 of 6.4, 14.9 and 6.7 ms, so standing aside did little there by itself. But in `migration` at peak, pacing served 0.91, 0.74, 0.90 and 1.12 times as many requests.
The agents worked more, probably because more offers went stale and were examined twice. Letting those with a call every 100 ms pass gave 0.89, 1.13, 0.87 and 0.88, and no shorter tail.

**A mesh that fills a small host gets every core.** With three homes on four cores, services kept leaving for the fourth. [An earlier trial](sizing-the-hearth.md#with-15-of-calls-remote) had found no gain in this, and we do not know why.

| Gain at peak, 85% local | Three homes | Four that nobody leaves |
|---|---|---|
| One host, in turns | 2.41, 2.55 | 3.06, 2.85 |
| Two migrating hosts, in the second set, with the agent aside too | 1.95, 1.63, 2.03 | 2.30, 2.16, 2.47 |

Three homes that nobody leaves served no more requests, and nor did four that services may leave.

**`ss` reuses one JSON object, makes each VM's rows at once and keeps off the homes.** In the second set it took 1.5 to 2.0 s against 2.4.
With 60 VMs and 25,000 connections, three rounds had a p99 of 12, 12 and 9 ms during the commands, against 133, 56 and 192 before, and TCP's 2.4, 2.9 and 5.1. That includes the agent's standing aside.

**Homes are roomier when rings carry little.** They were sized as if every request had the time to spare that rings save.

| Gain (p99) at 40% | Before | Roomier | No homes |
|---|---|---|---|
| Half local, in turns | 1.33 (5.7), 1.32 (3.8), 1.28 (4.2), 1.22 (4.9), 1.25 (1.4) | | 0.99 (1.0), 1.08 (0.69) |
| Half local | 1.36 (1.8), 1.23 (2.0) | 1.18 (1.7), 1.21 (1.4) | |
| 5% local, in turns | 1.12 (23), 1.06 (60), 1.02 (2.3), 1.03 (1.1), 0.98 (3.0) | | 0.95 (0.60), 0.90 (1.7) |
| 5% local | 0.92 (3.2), 1.07 (1.5), 1.00 (1.2) | | 0.87 (1.6), 0.83 (1.5), 0.91 (0.86) |
| The same, later | 1.00 (5.3), 0.95 (2.9), 0.94 (8.2) | 0.90 (2.7), 0.93 (2.1), 0.98 (2.1) | |

A third round of the second row met other work, and TCP's p99 was 2.3 s. Without homes the 5% shop costs more than on TCP, so it keeps them. **Both shops still have a longer tail than TCP's.**
At peak they gained 1.39 and 1.43, and 0.87 and 0.99. [The losing designs](alternatives/the-tail) are kept.

## What remains

- **The busiest VM's departure** at 2.5 times TCP's peak gave a worst p99 of 493, 608 and 156 ms in the first set. In the second it gave 3,003, 2,600 and 221 ms with the agent aside, and 3,003, 275 and 434 before.
  Its one thread got 0.62 to 0.85 of a core while away, but it still shared its old host's cores. It needs about a whole core on TCP, by calculation. The spare host now has the cores that are left over, and that has not been measured.
- **A dense host's drain** took 8.2, 5.3 and 5.1 s in the second set, against 4.3, 5.4 and 4.6 on TCP, and 4.7, 7.8 and 6.9 before. The shop's p99 meanwhile was 1.2 to 1.7 s against TCP's 0.07 to 0.24, with both hosts on the same cores.
  The agents took 1.1 to 1.6 cores. Their largest costs were listing each VM's sockets and reading their sequence numbers. With 60 VMs on four cores, three drains took 1.6, 0.8 and 1.1 times TCP's.

## What a second look changed

**A hog on the spare core.** On two busy cores, a loop of niceness -20 ran on the agent's one for 3 s. Each figure is from one run.

| | Before | After |
|---|---|---|
| `status`: how many were answered, and the slowest | 9; 1.15 s | 33; 0.05 s |
| A crash's error came after | 0.22 s | 0.84 s |
| A migration took | 0.04 s | 0.05 s |

By our reading, the main thread moved itself to that core while it held the mutex that ends a term. It also went back at the next plan.
The timekeeper now makes that move. After a term in which the agent hardly ran, it uses every core for 5 s. A real-time hog was not tried.

**A kept home could last for good.** With `restart_seconds = 1`, a process left its rings before it had seen a second of silence. So did one that closed them and went on over TCP, in 6 runs of 8.
It now leaves when it ends its session, and when it calls in vain for a silent agent. **One that only computes from that second on still keeps its core**, until it starts a thread or a child.

| Option for that | Verdict |
|---|---|
| End every home, and let the next agent give them back at once | Sound, and smaller. On four overloaded cores the shop recovered from none of four restarts, against at least one with kept homes. That settles little, so it deserves a quiet trial |
| A process that outlives the agent by a second | Not built. systemd and container runtimes would kill it |
| Be at home only during waits in that second | Not built. It would add about twelve system calls to each turn |

**No homes where rings carry under a fifth of the bytes.** This reverses the choice above, from the same figures. With roomier homes the 5% shop's median round had 2.1 times TCP's p99, and with none 1.5.
Its median gain was 0.93 against 0.90. Homes begin again at 30%. Neither limit was tuned, and the change has not been measured.
**That was probably a wrong guess, and is [reverted](alternatives/the-tail/no-homes-under-a-fifth.patch).** In three quiet rounds with it, that shop gained 0.85 against `a5e49123`'s 1.15, and its p99 was 1.83 against 1.56. One round just before it had gained 1.16.
A direct comparison fell on a starved machine, and did not confirm that: it gained 0.93 without the rule and 0.95 with it, though p99 was far shorter without. The revert still needs a quiet run.

## A dense host's drain, with the recall

The aim was a p99 within twice TCP's. **It was missed, and no cure was built.** These are single runs of `bench dense-commands` with 80 VMs, 36,000 connections and 2,800 requests a second, on eight cores of a machine whose other cores were overloaded.

| During the drain | TCP | Nearwire | With no homes |
|---|---|---|---|
| Median | 1.9 ms | 192 ms | 228 ms |
| p99 | 49 ms | 986 ms | 659 ms |
| The drain | 2.8 s | 7.1 s | 7.4 s |
| Each VM's pause | 15 ms | 36 ms | 42 ms |
| The agents' cores | | 1.3 | 1.3 |

Three more runs of Nearwire had medians of 207 to 275 ms, and a p99 of 0.84 to 1.4 s.

| Guess | What we saw |
|---|---|
| Homes keep the load on too few cores | It is no better without them |
| A median near 200 ms means lost packets | Nearly every retransmission reached a peer that had the bytes already |
| Guests nap while the agent has their sockets | About 200 naps a second in all |
| The VMs pair again as they arrive | With the new host's agent drained, the median was still 158 ms and the p99 810 ms |
| A lock in the kernel | The programs spend next to no time in uninterruptible sleep |

About 100 threads wait for a core on average, against 10 before the drain, although each core is idle for a fifth to two fifths of the time. So the work comes in bursts.
We take those to be each departure waking most of the host's processes to give up their channels. That is not shown. If so, it needs fewer channels for each VM, or a seal that wakes only the processes with a call in progress.
