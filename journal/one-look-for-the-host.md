# One look for the whole host

This design was removed before 0.5.0, because solos [made timers late](bugs/shortened_go_deadline_fires_late.md).

## The problem

During a [solo](go-on-one-thread.md), each Go program's monitor woke every 3 ms to see whether a turn had run long. We varied that interval to learn what a quicker look would cost, and found that
the looks were already a large cost. In `go-mesh` at 1,200 requests a second they were 6,500 wake-ups a second, beside 11,000 turns.

All figures are requests per CPU-second, on 6 cores of a shared KVM guest. The designs took shuffled turns on the same processes, by [live switches](alternatives/homes/README.md).

| A look every | 1 ms | 3 ms | 9 ms |
|---|---|---|---|
| Three turns of 1 s | 633 (631–787) | 814 (797–893) | 969 (874–1,085) |

## Options

| Option | Verdict |
|---|---|
| Look less often | A computation would wait up to 10 ms for its threads |
| The soloist sets a timer for each turn, and cancels it | Not built. A timer that is due before the next tick took 7 to 10 µs to set and 6 to 9 to cancel, which is as much in all as the looks. One behind the tick took 2 µs, and is too late |
| A timer on the thread's CPU clock | Not built. It fires only at a tick, needs a signal, and misses a thread that blocks in a call |
| **The agent looks at every program once a millisecond, and wakes the monitor of one whose turn has not changed** | Kept. It is called a vigil |

Under a vigil the monitor naps for 50 ms, or until a timer is due. So nothing waits for the agent: if that dies, one nap is long, and the next is 3 ms again.
The agent keeps vigils only while its Go programs take 400 turns a second among them. That limit is reasoned from the costs above.

## What it gives

| Sixteen turns of 0.3 s, with standard errors of 2 to 3% | Per CPU-second | The agent's cores | The median turn's p99, µs | The worst turn's |
|---|---|---|---|---|
| Each monitor looks | 805 | 0.016 | 2,949 | 7,963 |
| Vigils | 872 | 0.048 | 3,080 | 10,420 |
| **Vigils, and solos of 250 ms and not 50** | 949 | 0.048 | 2,589 | 8,585 |

The end of a solo wakes several threads, so longer solos took the runtimes' futex waits from 3,600 a second to 1,200. A long turn is now noticed after 1 to 2 ms, where it took 1 to 4.
The price is the agent's 0.03 cores, and a looser bound on any wake-up that the rules of solos have overlooked.

## What is left

Percent of busy samples, with solos of 50 ms: the programs 52, ringing bells 9, the library 10, entering and leaving idle 8, sleeping in `epoll` 5, futexes 4, and reading CPU clocks 2.

## Attempts to break it

A Go program with cgo, in a solo and without preemption, used a timer, a signal, a blocking call, a C thread, a collection, a child and a burst of three goroutines.
It did each once as its agent was frozen, reloaded or stopped, as the worker was killed, and after a migration. None took over 21 ms, and each child had the right affinity and policy.
