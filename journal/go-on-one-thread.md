# Go on one thread

This design was removed before 0.5.0, because solos [made timers late](bugs/shortened_go_deadline_fires_late.md).

A figure is the gain in requests per CPU-second over TCP's, and then p99 over TCP's, at about 40% of TCP's peak. Each is one round in which the designs took
alternating turns, on 8 cores of a busy KVM guest with Linux 7.3. Compare figures only within a table's column, and distrust differences under 5%.

## The problem

Go meshes gained 1.2 to 1.3. [Homes](homes-for-threaded-processes.md) took that to 2.0, but tripled hotelReservation's p99, since a pinned thread cannot leave a queue.
`GOMAXPROCS=1` gave 1.56 with no pinning at all, where the default gave 1.18. So much of the cost is threads that Go wakes and that find nothing to do:
a searcher for each goroutine that becomes ready, and the monitor each time that the program stops being idle.

[Held wake-ups](go-wake-ups.md) only put that off. They were made as soon as the working thread went to sleep, which is just when nobody is needed.

## The design

The wake-up stays held while the thread sleeps in its poll. Go counts the held thread as a searcher and wakes no other. Its processor is not idle, so the monitor
never rests, and needs no waking. The program is then an event loop, which the kernel may run on any core. `src/front/loader/solo.hpp` has the rules. These were drawn
from `findRunnable`, `injectglist` and `sysmon` in Go 1.26, and are tested on 1.19 too.

| What could be left waiting | The rule |
|---|---|
| A thread that waits for a lock, or a collection that waits for every processor | Any futex wait releases all. None stays held past a turn in which another thread waited |
| A goroutine that another thread readies, as after `fsync` | A solo begins only while all other threads wait on the runtime's futexes, and ends when one wakes |
| A timer on another processor, which the poller skips while there is a searcher | The soonest timeout of any poll is remembered. A poll that may have been broken for a timer keeps nothing held |
| The receiver of a signal | A signal handler's wake-up is never held |
| Goroutines that would compute side by side | A turn may last 1 ms, and the monitor looks every 3 ms. Each silent overrun bars solos for four times as long |
| Anything else | 50 ms at most |

So a program with a thread that is always in some blocking call, such as `wait4`, gets no solos. Nor does one with a timer every 6 ms or less.

## What each part gives

Go's `net/http` mesh, with no homes. Other work shared the cores in the first three series.

| | First | Second | Third | Fourth |
|---|---|---|---|---|
| Before | 1.18; 0.46 | | | |
| `GOMAXPROCS=1` | 1.56; 0.33 | | | |
| Turns of 0.4 ms, looks every 1.5 ms, solos of 10 ms | 1.57; 0.23 | | | |
| 1 ms, 3 or 4 ms, and 50 ms | 1.80; 0.23 | 1.46; 0.64 | 1.49; 0.31 | 1.74; 0.20 |
| That, with solos of 10 ms | | 1.37; 0.24 | | |
| With looks every 1.5 ms | | 1.39; 0.26 | | |
| With a bar after every long turn | | | 1.20; 0.38 | |
| **With a bar only after a silent one** | | | | **1.72; 0.19** |
| Turns of 2 ms | | | | 1.77; 0.18 |
| No yields in waits; none in polls | | | | 1.75; 1.76 |

**Wrong guess: every long turn should count against solos.** Most are a backlog of small requests, or a wait for a core, and the bar took most of the gain.

| Solos alone | Before | After |
|---|---|---|
| gRPC mesh | 1.17; 0.56 | 1.84; 1.14, and 1.87; 0.31 |
| At peak | 1.29; 0.85 | 1.63; 0.69 |
| `net/http` mesh, four later rounds | | 1.75 to 2.08; 0.26 to 0.51 |
| Under quotas | | 1.93; 0.20 |
| hotelReservation, three rounds | 1.06 to 1.16 | 1.26 to 1.40; 0.55 to 0.83 |
| At 20% | | 1.71; 0.86 |
| One pair on gRPC | 1.33; 0.80 | 1.53; 0.80 |

## What it cost elsewhere

One pair on gRPC at peak served 9 to 20% fewer requests. Each collection ended a solo before its CPU time was judged, and the next began at once. So none begins
while the program uses over 1.25 cores. Weighed every 50 ms, the pair still lost 7% in turns of 0.3 s. Weighed every 25 ms, it gained 15% in turns of 1 s.
The framed RPC at peak lost 6% before large programs stopped writing the solo's shared words, and was not measured again.

By design, goroutines that compute for under 1 ms in all now run one after another.

## Why hotelReservation misses 1.5

With solos, about four fifths of its busy samples are its own code and collector, and 37% are one service that parses dates and memcached's replies.
`GOMAXPROCS=2` on top gave 1.47 against 1.26, with a p99 of 1.62. Turns of 3 ms, with naps of 1 ms, gave 1.36; 0.92. That was one round, and would delay every
second thread by 1 ms, so we left it.
