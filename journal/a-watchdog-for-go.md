# A watchdog for Go's wake-ups

This follows [Go's naps](go-below-its-peak.md), and takes up what [solos](go-on-one-thread.md) tried. Figures are gains in requests per CPU-second over TCP's, with Go 1.19 on 8 cores of a KVM guest with AMD EPYC.

## The problem

A mesh of Go services gained 1.3 at 40% of TCP's peak. A turn needs one wake-up, the poller's. Go adds its monitor, which naps and wakes again, and a searcher, which finds nothing.
Holding those for a fixed 1 to 4 ms had given 1.46 to 1.73, but made a fan-out of 1.2 ms take 1.9. Solos gave more, and [made timers late](bugs/shortened_go_deadline_fires_late.md).
With a free library and no wake-ups at all, an earlier profile put the bound at 1.84.

## The design

| What could be left waiting | The rule |
|---|---|
| Goroutines that would compute side by side, or stand behind a blocking call | The monitor waits for a timer of 0.25 ms, which runs only while another thread is awake. A write sets it again, for 1 ms at most. When it goes off, all held threads are woken |
| A timer on another processor | One held thread is woken as the poller sleeps. Two or more stay held |
| A thread that waits for a lock | Nothing stays held past a turn in which a thread began a futex wait |
| The receiver of a signal | A handler's wake-up is never held |
| A service whose turns mostly compute, or that mostly needs several threads | It is treated as before |
| Anything else | 50 ms |

The second row is what solos lacked. In `findRunnable`, a thread looks at other processors' timers only if twice the number of searchers is less than the number of processors that are not idle.
With one held searcher that is 2 against 2, so nobody looks. With a second held thread it is 2 against 3, and the poller sees every timer itself. Go 1.19 and 1.26 have the same condition.
We checked it with two builds that hold for 0.9 s and have a watchdog of 20 ms. The one that keeps a single thread held slept through 34 of the script's 120 deadlines, and the one that needs two through none.

The timer is a POSIX one, since a descriptor would have to give way to the program's. CRIU 3.17 dumped and restored a server that had it.
**Wrong guess:** that signal 32 would do. glibc takes it out of every mask that it restores, so a cgo program's monitor would unblock it by starting a thread, and die. We saw that by reading, and took `SIGURG`.

## What each part gives

These are one or two rounds of `go-mesh --load 40 --quota 0` in turns, on a busy machine. Distrust differences under 0.1, and compare within a column.

| Design | First | Second | Third | Fourth |
|---|---|---|---|---|
| Before | 1.26 | 1.37 | 1.29 | 1.30, 1.32 |
| The watchdog | 1.51 | 1.56 | | |
| That, at 0.45 ms and with a single thread held for 1 ms | 1.67 | | | |
| A write sets it again | | 1.63 | 1.50 | |
| That, at 0.45 ms | | 1.71 | | |
| That at 0.25 ms, with a single thread held for 1 ms; for 10 ms | | 1.72; 1.57 | | |
| A write sets it again, and programs that compute are left out | | | 1.47 | 1.47, 1.68 |
| **Programs that need several threads are left out too** | | | | **1.45, 1.66** |

Holding a single thread gave nothing that stood out from the noise, so no timer is ever later than Go makes it, and there is no setting. A longer watchdog may gain 5 to 10%, and would delay every fan-out.

The row before the last was timed against the trunk on an otherwise idle guest, in three alternating runs with four benchmarks side by side.

| Work | Before | After | p99 over TCP's, before | After |
|---|---|---|---|---|
| `net/http` mesh | 1.30, 1.35, 1.34 | 1.59, 1.53, 1.54 | 0.44 to 0.53 | 0.43 to 0.63 |
| gRPC mesh | 1.28, 1.28, 1.28 | 1.44, 1.40, 1.41 | 0.37 to 0.40 | 0.39 to 0.48 |
| HAProxy, Go, Redis and PostgreSQL | 1.55, 1.43, 1.46 | 1.55, 1.54, 1.72 | 0.99 to 1.47 | 1.11 to 1.71 |
| Two Go services behind sidecars | 1.23, 1.24, 1.34 | 1.25, 1.30, 1.38 | 0.65 to 0.97 | 0.58 to 1.11 |
| One `net/http` pair at 40% | 1.60, 1.64, 1.58 | 1.82, 1.75, 1.74 | 1.03 to 1.16 | 1.11 to 1.36 |
| That pair at peak | 1.73, 1.72, 1.57 | **1.50, 1.53, 1.54** | 0.77 to 0.85 | 0.85 to 0.90 |

The loss at peak is why the last rule exists. A busy program is idle now and then, and each such moment had the monitor hold wake-ups for the next 4 ms. With the rule, three rounds in turns on a busy machine gave 1.56, 1.43 and 1.45 at peak, against 1.58, 1.46 and 1.51 before.
So about 3% of that loss remains. At 40% they gave 1.47 to 1.55, against 1.40 to 1.42.

## Fan-outs

Median µs by [fan.go](alternatives/fan-out/fan.go), in single runs of a second on a busy machine.

| The handler | TCP | Before | The watchdog alone, and what came before it in that run | With programs that compute left out |
|---|---|---|---|---|
| Eight parts, 0.5 ms in all, at each request | 468 | 441 | 516 against 406 | 435 |
| 2.7 ms, at each request | 998 | 1,104 | 1,327 against 1,169 | 992 |
| 2.7 ms, at one request in 20 | 911 | 1,115 | 1,619 against 1,495 | 1,136 |
| Spins until a new goroutine runs, at one in 20 | 274, 269 | 475, 448 | 715 against 540 | 607, 549 |

So **a rare fan-out is 0.2 to 0.4 ms slower than on TCP,** which is up to 0.16 ms more than before. A last run of the final design gave 1,213 against 1,110 in the third row, and 660 against 498 in the fourth.

## A stall

`test_ten_thousand_goroutines_under_migration` hung in two of the first three whole runs with the watchdog, once with each Go, at a load average of over 100. The client waited for its last replies.
Both programs went on collecting garbage, which a lost wake-up of a processor would have stopped, and no thread slept on a lock. That suggests a lost edge in epoll. Run alone, the test did not fail with or without the watchdog.
A variant with three rounds of migrations showed it once in 4 runs with the watchdog, and in none of 14 without, of which one was too slow to exit. Eleven of the client's sockets then had replies in the kernel's queue,
all recalled within 0.1 s of each other, and their goroutines still waited in the poller. So an edge was lost round a recall. The guest then dropped a recall's edge if it had reported the ring's, and it no longer does in a process with threads.
With that change the variant passed 12 runs of 12. That does not show that the stall is gone, nor why it came only with the watchdog.

By reading, the two fit. Go's poller reports a ring's bytes, and their goroutine reads later. If the ring is frozen by then and its bytes are still on their way, the read gets `EAGAIN`, and only the recall's edge can wake it.
A held wake-up lengthens just that gap. The watchdog cannot itself hold a thread for over 50 ms. The test has since passed 14 times of 14 with both Go releases, at a load average of about 70. The old rule was not put back to see it fail.

## What is left

**The goal of 1.7 is missed** without [homes](one-rule-for-placement.md#go). In one profile of the mesh, the bell took 10% of the services' time, the runtime's futexes and naps 7%, yields 3% and setting the timer 2%.
A thread that is always in some other call, such as `wait4`, keeps its program from ever counting as idle.
