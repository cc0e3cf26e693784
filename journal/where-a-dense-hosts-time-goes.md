# Where a dense host's time goes

The host is `bench dense --load 40 --tcp-peak 6500`: 110 VMs of 4 workers, 50,000 connections, a rolling deploy and 2,600 requests a second, on 8 cores of a KVM guest with AMD EPYC cores.

## Method

[A patched Larkspur](alternatives/the-tail/switches.patch) notes each call and reply, with the kernel's counts of the time that its thread has run and has been queued. [A script](alternatives/the-tail/paths.py) follows each request through the call that came back last.
The counts are the receiver's since its last note before the hop, so running is somewhat overstated. The notes themselves lengthen every turn.
*The rest* is the time for which the receiver was counted as neither. It includes the wait for the host to wake an idle core, and a call's wait for a connection. This method cannot split it.

## Before

Each row is a mean in µs over one window of 8 s, of commit 6286845a. The machine's other cores were overloaded.

| Requests | In all | Running | Runnable | The rest |
|---|---|---|---|---|
| Typical, on TCP | 1,227 and 1,062 | 452 and 413 | 191 and 147 | 583 and 502 |
| Typical, on Nearwire | 1,084 and 797 | 379 and 320 | 141 and 75 | 564 and 402 |
| The slowest 1%, on TCP | 10,725 and 8,959 | 790 and 641 | 2,558 and 1,521 | 7,376 and 6,796 |
| The slowest 1%, on Nearwire | 17,790 and 9,739 | 876 and 669 | 4,698 and 2,473 | 12,216 and 6,597 |

**The limit is the column for running:** with an awake core for every turn, a typical request would take 0.3 to 0.4 ms, and a slow one 0.7 to 0.9.
**The last were last because they came during a deploy's step.** On both paths, 71 to 89% of the slowest began in eight periods of 20 ms, in groups about 4 s apart, which is the deploy's pace. Nearwire's were runnable for 1.6 to 1.8 times as long as TCP's.

## After

These are single windows of 8 s in one round, on a machine that ran three other benchmarks. The old rules are commit 32ce9088, and the new ones add "[Make homes give way within a burst](homes-that-give-way.md)". They cannot be compared with the table above.

| Requests | In all | Running | Runnable | The rest |
|---|---|---|---|---|
| Typical, on TCP | 1,088 | 407 | 157 | 524 |
| With the old rules | 922 | 340 | 126 | 457 |
| With the new | 974 | 368 | 154 | 451 |
| The slowest 1%, on TCP | 5,401 | 570 | 1,152 | 3,679 |
| With the old rules | 4,827 | 477 | 1,207 | 3,143 |
| With the new | 5,319 | 511 | 1,107 | 3,701 |

| When so many requests had their answer, in µs | Half | 90% | 99% | The last |
|---|---|---|---|---|
| TCP | 1,086 | 2,079 | 3,920 | 16,034 |
| The old rules | 921 | 1,720 | 3,298 | 13,344 |
| The new | 972 | 1,710 | 3,414 | 19,199 |

**In this window the slowest requests were runnable for as long as TCP's, under either set of rules.** Both gave this host seven shared cores, so little has changed for it. No time goes to a disk, and sending is part of running.
A typical request takes 2.6 times its limit, and a slow one ten times. **The rest is the largest part on every path, and we have not split it.** It grew with the queues in Larkspur's trials on single cores, so the kernel's count probably misses some of the time that is spent queued.
