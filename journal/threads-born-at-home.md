# Threads that are born at home, and what homes cannot give

Figures are from 6 cores of a shared KVM guest, with designs taking shuffled turns by [live switches](alternatives/homes/README.md). A figure is the gain over TCP, and then the median turn's p99 in ms.
TCP ran before or after the others, so compare figures only within a column.

## The problem

`thread-mesh` gained 1.12, where TCP with pinned processes gained 1.39. It starts a thread for each parallel call, and each new thread sent the whole process away from its home.
The JVMs did the same about nine times a second in all, by asking for their own affinity, and 330 threads a second then moved out and in again.

## The design

- A new thread stays at its parent's home if most recent ones went on to use a ring. Otherwise its parent steps out first, so threads that are started to compute get every core.
- A thread that reads its own affinity steps out alone. We did not time that by itself. The moves had been 0.6% of the JVMs' samples.
- Each thread's record says whether it is placed, so the table of 128 is gone.

[The first try](homes-for-threaded-processes.md#what-else-was-tried) held the household's lock across `clone`, and had up to 26 times TCP's p99. Now the parent or the child, whichever runs first afterwards, either enters the child
or releases it. **The lock was a wrong guess:** that tail [came back](#a-neighbour-that-comes-and-goes). Leaving it to the child alone would be wrong: it would undo an affinity that its parent had just given it.

| `thread-mesh` at 40% | 3 turns of 1 s | 16 of 0.3 s | 14 of 0.4 s |
|---|---|---|---|
| TCP | 1; 2.3 | 1; 1.7 | 1; 2.1 |
| TCP, pinned | 1.44; 3.5 | | |
| No homes | | | 1.05; 2.2 |
| Leaving for each new thread | 1.26; 1.5 | | |
| **Born at home** | 1.48; 7.9 | 1.29; 2.3 | 1.50; 2.6 |
| Without `SCHED_BATCH` | 1.40; 2.4 | 1.18; 2.9 | 1.31; 3.5 |
| That, with slices of 0.1 ms, so as to preempt other work | | | 1.33; 3.4 |
| With `SCHED_BATCH` and slices of 0.3 ms | | | 1.52; 2.2 |
| No spins and no yields | 1.60; 2.3 | 1.25; 3.4 | |
| Nobody leaves for lateness or load | 1.51; 3.1 | 1.29; 2.2 | |
| Two cores in each home | | | 1.24; 2.8 |

So the gain costs some of the tail. Short slices did nothing for Larkspur's tail or the JVMs', and would add a system call that a sandbox must allow, so we left them.
Spins and yields made no difference that we could measure in any mesh, or in Larkspur at 10% and 40%. They stay for what they give [at peak and to a pair](one-rule-for-waiting.md).

## A neighbour that comes and goes

Whole runs of `thread-mesh` now and then had a p99 of 17 to 30 ms. One other process that computes for 50 ms in every 250 brought that about at will. By our reading, a thread at home waits a time slice behind it
at each wake-up, and a request has many. But a threaded process's turn was late only after 5.6 ms, which is more than a slice, so it stayed. **It is now late after 1.4 ms.**

| Requests per CPU-second; p99 in ms | TCP | Before threads were born at home | Late after 5.6 ms | **After 1.4 ms** |
|---|---|---|---|---|
| Polling threads beside that neighbour, two rounds | 1,006–1,033; 4.9–5.2 | 1,124–1,146; 10–11 | 1,162–1,389; 25–96 | 1,250–1,421; 5.2–17 |
| JVMs with no neighbour, in four turns with pauses | | | 531; 30 | 524; 12 |
| Go, likewise | | | 894; 9.1 | 875; 3.5 |

So beside such a neighbour, the polling threads' tail can still be three times TCP's.

## The last core

At peak, a threaded mesh left one core nearly idle. It now takes that one too once it fills about two thirds of the others. At 40% the last core made no clear difference.

| At peak, eight turns | Five homes: per CPU-second | A second | p99 | Six homes | | |
|---|---|---|---|---|---|---|
| JVMs | 873 | 4,541 | 42 | 930 | 5,598 | 38 |
| Polling threads | 1,381 | 6,780 | 64 | 1,381 | 7,292 | 62 |

## The misses, with their profiles

Percent of busy samples, from one profile of 1 or 2 s each.

| | JVMs, 40% | Polling threads, 40% | hotelReservation, peak | socialNetwork, peak | The same on TCP |
|---|---|---|---|---|---|
| The programs and their libraries | 60 | 13 | 79 | 77 | 76 |
| Nearwire's code | 9 | 17 | 4 | 4 | |
| Its bells and futex wake-ups | 7 | 16 | 2 | 3 | |
| Its sleeps and polls | 7 | 14 | 3 | 3 | |
| The kernel's sends, receives and polls | | | | 4 | 13 |
| Starting and ending threads | | 16 | | 2 | 2 |

- **The JVMs** gained 1.40 and 1.55, and 0.97 and 1.00 with no homes. A library that cost nothing would add a tenth, so 1.7 needs fewer wake-ups than a selector and a pool make. Three homes in place of five gained nothing, and tripled the p99.
- **hotelReservation** could gain about a tenth more if rings and their wake-ups were free. Homes for all its services added 0 to 11% over none in four series, mostly within the noise.
- **socialNetwork** spends 40% of its time in LuaJIT. Rings take out 9 points and put back 9 or 10. **Placement does not help it:** forced homes added 0 to 4% at peak. At 40% they added 9%,
  and took p99 from 14 ms to 25, since its turns last milliseconds. So the planner is right to give it none, and its bound stays at about 1.1.

## Beside batch jobs

A busy loop of the lowest priority ran on each core, so nobody had a home. Each figure is one round at 40%, in six turns that alternated with TCP's: the gain, and then p99 over TCP's.

| Go | JVMs | Polling threads |
|---|---|---|
| 2.26; 0.30 | 1.08; 0.80 | 1.04; 0.96 |

There we also tried to make the polling threads' path cheaper, in fourteen turns with errors of 2%. Leaving out all of the sockets' upkeep, which would be wrong, gained 3%. A ninth as many reviews of the home, no yields, and no spins each gained nothing.

## Larkspur against 0.4.0

Whole rounds had it behind 0.4.0 at 10% and at peak. **That did not repeat.** In twenty alternating turns at peak, two rounds gave 1.01 and 1.05 times 0.4.0's requests per CPU-second. At 10%, one after
the other, it had 1,688 against 1,548, with errors of 6%. Its shared memory doubled by choice, with [roomier pools](a-budget-that-follows-the-host.md#roomier-pools), which keep 99.8% of the peak's bytes on rings and not 98.6%.

## Two faults that busy cores showed

The tests of homes now run with a `/proc/stat` of their own and a large CPU weight, so they pass beside busy loops. Running them so found these.

- A thread that was moving in as the agent stopped was missed by the agent, and kept its one core if it then went idle. It now looks again after the move.
- A threaded process left its home only if it used 80% of the time since its last review. With neighbours on that core it never could. Now 8 ms of CPU time between two reviews is enough.

## Attempts to break it

**A new thread could escape `taskset`.** The agent had released an idle parent, and an operator had then pinned it. The parent still counted as at home, so its child took the operator's cores for a home and left them.
The parent now checks its affinity first, for one more system call at each birth at home.

Threads with affinity attributes, forks, `system` and computations raced 8,288 threads for calls. All 83 saw the right affinity, but the cores were busy and only 42 threads were born at home.
By reading, one race remains. If another thread gives all threads a seccomp filter during a birth at home, the newborn makes its calls to leave under that filter.
