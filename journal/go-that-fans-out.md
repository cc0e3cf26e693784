# Go that fans out

This design was removed before 0.5.0, because solos [made timers late](bugs/shortened_go_deadline_fires_late.md).

[The last section](#telling-a-fan-out-from-other-computing) has the present design, which replaces the changes A to C.

## The problem

[Solos](go-on-one-thread.md) and [homes](homes-for-threaded-processes.md) made a handler that computes in eight goroutines slower than on TCP.
Figures are median latencies in µs, from one run of 2 or 3 s each on 8 idle cores. Quick requests came about every 0.7 ms on a second connection.

| The handler | TCP | Before both | Solos | Solos and homes | A | A, B | **A, B, C** |
|---|---|---|---|---|---|---|---|
| Eight parts, 0.5 ms in all, at each request | 383 | 391 | 590 | 604 | 604 | 567 | **345** |
| 2.7 ms, at each request | 1,081 | 964 | 1,398 | 1,426 | 1,379 | 1,336 | **906** |
| 2.7 ms, every 60 ms among quick requests | 1,136 | 1,423 | 2,786 | 2,898 | 2,466 | 1,358 | **1,322** |
| 11 ms, every 150 ms, likewise | 2,988 | 3,213 | 4,749 | 8,412 | 4,660 | 4,456 | **4,175** |
| Spins until a new goroutine runs, every 60 ms, likewise | 324 | 642 | 979 | 8,384 | 854 | 451 | **556** |

## The changes

- **A.** While solos are barred, the program leaves its home, and the monitor is not called to watch. Released threads had all queued for one core.
  Silences of 0.25 ms in one turn of every three also bar solos.
- **B.** A bar wears off eight times as slowly. One overrun had been forgotten after 88 turns, so a mix of requests never raised it.
- **C.** Silences count with no solo under way, and a barred program's monitor stretches its naps only for 1 ms after a write.

**Wrong guess: the solo slows the first two rows.** Counting silences only during solos gave them nothing. C's two parts were not measured apart.

## What it costs

Requests per CPU-second over TCP's, at 40% of its peak. Each row is one round of alternating turns.

| | Before | A | A, B | A, B, C |
|---|---|---|---|---|
| `net/http` mesh | 2.49 | 2.54 | 2.42 | |
| gRPC mesh | 2.21 | | 2.08 | 2.14 |
| hotelReservation, at the rate of the row below | 1.61 | 1.60 | | 1.55 |
| That, beside other work | 1.28 | | 1.19 | 1.18 |
| `net/http` mesh under quotas, beside other work | 1.92 | | | 1.77 |
| One pair on gRPC, beside other work | 1.60 | | | 1.41 |
| That pair at peak, alone | 1.49 | | | 1.40 |

Under quotas the round's p99 rose from 5.5 to 18.7 ms, against TCP's 9.6, though its median turn's only went from 5.2 to 5.6. We did not repeat it.
The pair at peak served 89,100 requests a second, against 92,500 before, 94,100 before solos and 79,700 on TCP.

We took all three, since a program should not be slower than on TCP. The cost beside other work is probably that a wait for a core looks like a silent turn.
Reading the soloist's CPU clock would tell them apart, and was not tried.

## What is still slower than TCP

A rare computation waits up to 4 ms for its threads. A rare one under 1 ms runs in series: 0.5 ms of work every 20 ms took 666 µs against 485, before these changes, which do not aim at it.

## What it costs Go's mesh

The cost is larger than the single rounds above suggested. These are three rounds of `go-mesh --load 40 --quota 0 --turns 0`, side by side on 8 cores each of an otherwise idle machine.
Each compared the code of commit 8fe6e128 with the same code less 8dbe3b21.

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Gain with the change | 1.50 | 2.09 | 1.23 |
| Gain without | 1.73 | 2.53 | 2.28 |
| p99 over TCP's with it | 0.94 | 0.62 | 0.99 |
| Without | 0.99 | 0.63 | 0.64 |

We kept it, because without it a handler that fans out takes up to three times as long as on TCP, and one that spins 25 times. We have not traced the loss. Our guess is that services
which share a home wait for their core, that those waits count as computing or as overruns, and that the bar then costs them both the solo and the home. Judging a silence by the
thread's CPU clock would tell the two apart.

## Telling a fan-out from other computing

These figures are from 6 cores of a shared KVM guest, with designs taking shuffled turns by [live switches](alternatives/homes/README.md). TCP ran before or after them, so its ratios drift by a tenth or more.

**The guess about waiting for a core was right, but only on busy cores.** Beside compilers, a third of `go-mesh`'s turns were barred by the wall clock, and none by the thread's CPU clock. That took
requests per CPU-second from 581 to 772. On quiet cores almost no turn was barred either way, and there the cost was [the monitor's looks](one-look-for-the-host.md).

A barred program still had its wake-ups held for 200 µs, which was most of what its fan-outs lost. So we let it hold none, and raised its bar faster. **That took hotelReservation's whole gain:**
three quarters of its turns were barred, and it gained 1.05 at 40% and 1.02 at peak. With no bars at all it gained 1.40 and 1.25. Real services compute all the time, and seldom side by side.

| What bars a solo | hotelReservation: turns barred | Its gain at 40% | With no bars, in the same run |
|---|---|---|---|
| Any computing, by the thread's CPU clock | 75% | 1.05 | |
| Computing starts a trial of 0.2 s, and the bar stays while several threads are seen to share the work between two writes | 74% | 1.18 | 1.37 |
| The same, but only a trial can give that verdict, it lasts 4 s, and the 10 ms after a collection's stop do not count | 10% | 1.38 | 1.47 |
| **The same, judged by CPU time over wall time, and not by the threads that are awake** | 13% | 1.31 | 1.32 |

The second row probably took collections for fan-outs. The loader is sure to see one begin only during a solo, so a program that was barred once stayed so.
The third failed at peak, where threads are awake because they queue for cores: 74% of turns were barred, and the gain was 1.03. With the fourth it was 12%, and 1.25 against 1.30 with no bars.

The fourth then took the spinning handler to 9.8 ms. With its threads it computes nothing, so no trial convicted it, and in a solo its second thread queued behind it at home. So any long computation now ends the home
for a moment, and computations that vanish for just the length of a trial get a bar of 1 s.

| Median µs, one run of 3 s each by [fan.go](alternatives/fan-out/fan.go) | TCP | CPU clock and vigils | The same, with nothing held under a bar | With trials | **Judged by CPU time, twice** | TCP, between those |
|---|---|---|---|---|---|---|
| Eight parts, 0.5 ms in all, at each request | 382 | 389 | 350 | 315 | 367, 345 | 409 |
| 2.7 ms, at each request | 872 | 954 | 1,030 | 876 | 962, 868 | 890 |
| 2.7 ms, at one request in 80 | 888 | 1,074 | 910 | 941 | 903, 887 | 953 |
| 11 ms, at one in 200 | 2,749 | 3,738 | 3,909 | 2,949 | 2,737, 2,780 | 2,934 |
| Spins until a new goroutine runs, at one in 80 | 288 | 488 | 287 | 330 | 274, 270 | 304 |

**What is still slower than TCP.** The first fan-out in each 4 s waits 1 to 2 ms for its threads, or up to 4 with no vigil. A rare one of under 1 ms runs in series.
Reading the runtime's run queues would need no trial, but their layout changes with each release of Go, so we did not build that.
