# How to wait

Superseded by [one rule for waiting](one-rule-for-waiting.md) and [sleeping without descriptors](sleeping-without-descriptors.md).

## The problem

With bare rings, waking a sleeper gave 3x TCP, polling gave 13x, and the same polling was 20x slower than TCP beside
CPU hogs. The first version paused for up to 50 µs and backed off after misses. It reached 3.3x TCP at Larkspur's peak,
under half of what a yielding bare ring did in the same run.

The machines, the noise and the code for each option are in
[alternatives/guest-switches](alternatives/guest-switches/README.md).

## Options

Larkspur at peak, requests per CPU-second:

| Way to wait | A | B | C | D |
|---|---|---|---|---|
| Pause for 50 µs, then sleep | 4,316 | 4,357 | 2,880 | 3,426 |
| Always sleep | 6,207 | 6,907 | 3,757 | 3,996 |
| Credit, and at most 16 spinners on the host | 7,906 | 7,488 | 4,002 | 4,774 |
| Credit, with wake-ups held up to 100 µs | 9,944 | 8,064 | 5,146 | 5,064 |
| Credit (two runs) | 10,020, 9,981 | 7,786, 8,181 | 5,736, 7,659 | 5,152, 5,155 |
| Credit, never giving up yielding | 9,503 | 10,540 | 7,709 | 7,699 |
| Yield for 50 µs, then sleep | 11,020 | 10,180 | 5,056 | 6,319 |

At 2,000 requests a second, about a sixth of TCP's peak, cores used:

| Way to wait | A | B | C | D |
|---|---|---|---|---|
| Plain TCP | 1.75 | 1.87 | 2.88 | 2.37 |
| Yield for 50 µs | 1.65 | 1.71 | 1.64 | 1.96 |
| Credit, at most 1 spinner | 1.13 | 1.09 | 1.21 | 1.84 |
| Credit, wake-ups held | 1.13 | 1.05 | 1.73 | 1.68 |
| Credit | 1.07 | 1.07 | 1.83 | 1.62 |
| Always sleep | 0.87 | 1.11 | 1.41 | 1.52 |

Beside a hog on each core, never giving up yielding had a median of 16.3 to 17.7 ms on the four machines. With the ban it
was 0.27 to 0.49 ms; TCP's was 1.3 ms on A.

## What we chose

Credit, described at the top of `src/guest/waiting.cpp`. No fixed way is within reach of the best in all three tables;
credit is near the yielders at peak and near the sleeper at light load.

- **A host-wide budget lost.** At peak the right number of yielding threads is all of them, since a yield on a busy core
  is the cheapest way there is to hand it over. At light load credit already stops them. It would also need a word that
  every VM can write.
- **Holding wake-ups back gained nothing,** and added 16 to 27% to the light-load p99. A channel already rings once a
  sleep, however many connections have news, and a fan-out goes to different processes, so nothing is left to merge.
  Bounding the delay for a program that never returns to its loop would have needed a timer as well.

## Telling a hog from a busy peer

This took four tries, and every wrong one cost more than the choice between pausing and sleeping.

| Evidence for a ban | What happened |
|---|---|
| 2, then 4, of the last 8 yields over 1.5 ms | Fired at peak: 3,664 to 5,546 where no ban gave 5,036 to 10,520. A ban feeds itself, since woken sleepers preempt the yielders and lengthen their yields |
| 8 of 8 | Never fired beside hogs, and a ping-pong took 4 ms. The scheduler sometimes hands the core straight back |
| Time lost to long yields, less 8 times that in short ones | Right beside hogs and at an all-local peak. But with 15% of calls on TCP, rounds are long anyway: 2,341 to 2,964, against 2,720 to 4,358 with no ban |
| The same, less 10 times the thread's own work | Kept. 2,500 to 4,123 in five of six runs at 15% TCP (1,931 in the other), when each ban forgot 6 ms of evidence. We forget 3 ms, which had the better p99 beside hogs: 7 to 11 ms against 11 to 16, and TCP's 16 |

We then tidied the winner before landing it, and did not measure it beside hogs again. The tidy version set *all* of a thread's
work against the evidence, even during a ban, so bans never lengthened: a median of 5 to 6 ms against TCP's 1.6 to 2.4. Only the
work just before a yield counts now, as in the experiment.

**Wrong guesses.** That a higher threshold (2.5 ms) would separate the two: 2,213 to 2,791, no better. That busy event
loops should yield of their own accord every 250 µs, so that nothing under Nearwire looks like a hog: 2,020 to 3,029.

## Counting only CPU was too mean

Credit at first counted a hit as 10 µs saved, less the spin. PostgreSQL answers in about 40 µs, so every hit was a loss, both
ends slept, and pgbench fell to TCP's rate in one set of runs, where the first version's plain spin had given 2 to 3x. A hit now
earns at least a ninth of what a miss costs. On busy cores that took pgbench from 104,000-118,000 to 158,000-161,000 requests a
second, with 21,800 per CPU-second against 18,700-20,700. Light load used 0 to 4% more CPU.

We also guessed that two threads which only yield to each other stay on one core, and that a forced sleep every 10 ms would let
the scheduler part them. They do stay (Redis used 1.2 cores), but the sleep changed nothing, and we dropped it.

## The short spin, and how long to go on yielding

At half of TCP's peak, always sleeping used 12 to 14% less CPU than credit, with a better p99. We blamed the reward for slow hits,
above. Taking it away gave 3 to 5%. Nearly all the rest was the 3 µs spin that needs no credit, which is made whenever the
last write found its peer awake. At light load that peer has usually just been woken by someone else, and is far from answering.
But without that spin a host may never find its way into yielding. Requests per CPU-second over the design before
([machines and code](alternatives/live-switches/README.md)):

| Design | Half load: Near, Far | Peak: Near, Far |
|---|---|---|
| Always sleep | 1.13, 1.06 | 0.67, 0.79 |
| No short spin for an awake peer | 1.12, 1.09 | 1.02, 0.78 |
| It yields only after a long yield in the last millisecond | 1.04, 1.05 | 0.97, 0.87 |
| **After misses, leave out 1, 3, 7 and then 15** | 1.10, 1.08 | 0.97, 0.97 |

We kept the last, and leave none out while the core is busy.

At peak some cores were idle while others had a queue, and we blamed threads that had run out of spin and slept. **A yield that lets others work
for 15 µs now lengthens the spin by 10 µs,** up to a limit. That gave 1.05 to 1.18 on Far, and nothing on Near. Earning credit for such yields
as well cost 10% at light load.

**Wrong guess:** that this would fill the idle cores. On an otherwise idle 32-core guest, one core in eight was now idle, and the host
served fewer requests a second than 0.1.0. The scheduler places a thread when it wakes it, and is slow to move one that only
yields. So a thread on a busy core now skips a spin, and sleeps, every 16 ms. Means of six separate runs each (three for 0.1.0), in
two series on two such guests:

| Limit, and time between sleeps | Requests per CPU-second | Cores used | Second series | |
|---|---|---|---|---|
| 0.1.0 | 5,647 | 7.95 | 5,087 | 7.93 |
| No lengthening, never | 5,223 | 7.18 | | |
| 240 µs, never | 5,789 | 6.85 | | |
| 240 µs, 1 ms | 5,403 | 7.92 | | |
| 240 µs, 5 ms | 5,962 | 7.92 | | |
| 960 µs after yields of 8 µs, never | 6,364 | 7.17 | | |
| The same, 8 ms | | | 5,293 | 7.90 |
| The same, 30 ms | | | 5,529 | 7.80 |
| **960 µs after yields of 15 µs, 8 ms** | | | 5,558 | 7.83 |
| 3,840 µs, three times as fast, 8 ms | | | 4,942 | 7.93 |

Single runs differ by 15% or more, so only the cores are certain. 16 ms lies between the two that we tried. The idle core turned out
to have [another cause](agent-under-load.md#the-cure-cost-a-core), which these sleeps hid at an all-local peak. We kept them, since the
agent still takes that weight when it is busy.

| Also tried | Result |
|---|---|
| A time slice of 0.1 to 1 ms, by `sched_setattr` | No gain at peak. Beside hogs it hid them from the ban: a median of 2.1 to 5.6 ms against 0.9. It would also change the program's own scheduling |
| A long spin of 25 to 40 µs | Up to 9% less CPU at half of Nearwire's peak, and up to 4% fewer requests at peak. Too short for a peer that must be woken |
| A busy loop yields every 300 µs | 0.86 on Far, 1.02 on Near |

## Too many spinners

With half the calls local, 80 services on 8 cores made 600,000 context switches a second: 43 a request, where TCP makes 7.5. Yielding
took over a fifth of the CPU, and always sleeping did as well. Ten spinners on a core make each other's yields last over 15 µs, so each took
the others for useful work, and spun on.

Requests per CPU-second over the lengthened spin, with the designs taking turns. *Small* is the range over three 8-core guests, with 80
services on the 8 cores in the mixed rows. *Large* is the mean of six runs on a 32-core guest, with 8 cores for each 40 services.

| Design | Small: peak | 85% local | 50% | Large: peak | 85% | 50% | 85%, on 8 cores |
|---|---|---|---|---|---|---|---|
| 1 yield | 0.91–1.06 | 1.08–1.11 | 1.09–1.14 | | | | |
| 4 yields | 1.00–1.05 | 1.04–1.09 | 1.09–1.14 | | | | |
| 8 yields | 0.97–1.07 | 1.06–1.07 | 1.06–1.12 | 1.03 | 0.96 | 1.03 | 1.09 |
| 8 yields, and no forced sleep | | | | 1.01 | 0.97 | 1.02 | 1.05 |
| 20 yields: never lengthened | 1.02–1.08 * | 1.06–1.10 * | 1.08–1.09 * | 1.04 | 0.99 | 1.02 | 1.03 |
| Lengthened after yields of 40 µs | | | | 1.05 | 0.98 | 1.01 | 1.02 |
| After yields of 80 µs | | | | 1.03 | 0.97 | 1.03 | 1.01 |

\* In a series whose order was fixed. Every design beat the reference there, which came first, so we shuffled the later ones. The gain that
we had found for lengthening came from series in a fixed order too.

**Wrong guess:** that Small would do for tuning. We took 8 yields with no forced sleep from it (commit `37a28ac`). In three alternating
runs on Large, that gave 0.86 to 0.95 at peak and 0.90 to 0.92 at 85% local, and left up to a core of the 16 idle. With 16 services on
8 cores, 4 yields gave 0.91 to 0.98. The best count follows the number of threads on a core, which a guest does not know.

**Second wrong guess:** that 20 yields, which lose least in that table, were then safe to take (commit `456a353`). The table has no latency
in it. The highest load within the p99 bound fell to 1.7, 2.3 and 5.7 times TCP's on Large, from 4.3 to 5.0. Two more series there, in
separate alternating runs:

| Longest spin | Peak: mean requests per CPU-second | p99 at 20,000 requests a second, ms: median (range) |
|---|---|---|
| **960 µs**, 8 runs | 5,110 | 3.2 (2.7–3.9) |
| 60 µs | 5,630 | 6.6 (3.2–10.3) |
| **960 µs**, 7 runs | 6,120 | 2.6 (1.6–5.9) |
| 240 µs | 6,070 | 3.0 (2.4–7.2) |

So the long spin buys half the tail at the loads where hosts run, for up to a tenth of the CPU at a saturation where they should not. We
went back to it. Mixed traffic on an overcommitted host still pays about a tenth for that.

## What is left

At light load a quarter of the CPU is in waking a halted virtual core, inside the waker's system call. Always sleeping
only just reaches half of TCP's CPU, so no policy of this kind can do much better. The next step would be to wake the
reader on the writer's own core, which needs the scheduler's help: it always prefers an idle core. Giving the host fewer cores
shows what that is worth. At 3,200 requests a second on Near:

| Cores given | TCP: cores used, p99 | Nearwire |
|---|---|---|
| 8 | 2.10, 0.86 ms | 1.18, 0.53 ms |
| 4 | 1.64, 1.16 ms | 0.94, 0.57 ms |
| 2 | 1.39, 3.36 ms | 0.90, 1.25 ms |

A guest could pin itself to a common core while it sleeps. We did not build that: it would overrule the operator's affinity, and
one service that computes would hold up every other that wakes there.

## What a sleeper sleeps on

A blocking read sleeps on a futex in its slot, so a hundred threads on one channel do not wake each other. An event loop
needs a descriptor. An eventfd is the usual choice, but both VMs would hold one open file, and the peer could clear
O_NONBLOCK and fill the counter, blocking our write for ever. A pipe or a socket pair has to be drained. So a bell is an
unconnected Unix socket that is shut down for reading: it is always readable, each further `shutdown` gives
edge-triggered watchers a new edge, and nothing can make that call block.
