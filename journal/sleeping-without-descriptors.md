# Thousands of sleeping threads

This supersedes the last section of [waiting.md](waiting.md), and "Long poll lists" in [readiness.md](readiness.md).

## The problem

In 0.2.0 a thread in `poll` needed a private epoll set, and there were 64. Every further thread woke each millisecond: 200 idle Java
threads used 2.3 cores. A thread in a blocking read slept on a futex, which is deaf to the kernel, so a reset or a zero-copy completion
came half a second late. And after that half second its ring was shut, so a connection with long gaps never used it.

The two goals pull apart. Hearing the kernel within milliseconds suggests a timer, and 5,000 idle threads forbid one.

## One socket

| Option | Verdict |
|---|---|
| Sleep on the futex for 4 ms, then shut the ring and sleep in the kernel | 2,000 busy threads each see gaps of tens of milliseconds. Every request would come over TCP, after a wasted wake-up |
| A thread of the guest's own that listens to the kernel | Breaks `unshare`, `setns` and programs that count their threads |
| The agent watches every ring socket | Nothing is heard while the agent is away, and a successor must register them all again |
| `futex_waitv`, or io_uring's futex wait beside a poll | The first cannot wait for a descriptor. The second needs Linux 6.7, and sandboxes forbid it |
| **One private set for the process, and one of the sleepers watches it for the rest** | Built |

A thread joins the long sleepers only after a sleep of 4 ms, or if its last one was long. Without that, eight busy threads would pass
the lookout's job round at every eighth message, and each hand-over is a wake-up. The successor is the newest sleeper: where connections
take turns, the oldest is the next to be woken.

**A lost wake-up.** The old lookout named its successor, and then cleared the successor's whole futex word to wake it. If it lost its core in
between, the successor could already have asked for the bell, and that request was wiped. `nearwire bench scales --only threads=1000` hung in
2 runs of 8, and in none of 25 since only the futex's bit is cleared. A test with 1,000 threads in one process did not provoke it, so that
benchmark is still the only check. It serves about 440,000 requests a second, against TCP's 254,000.

## Several descriptors

Such a thread must sleep in the kernel, so it needs a set of bells. A set for each thread would cost descriptors, and would not help:
threads on one channel wake for each other's messages, and two wasted wake-ups cost more than a message over TCP. So there is one set for
each of the 15 lanes. A thread that gets none shuts its incoming rings for that sleep. Its replies still go by ring.

An idle thread gives its set up after 0.1 s if more than half are taken. **A fault on the way:** that time was measured by the time-stamp
counter, which ran 3% slower than assumed. The sleep ended just short of it, a new 0.1 s began, and seven threads woke ten times a second for ever.
The test that counts an idle process's context switches caught it.

## Idle threads

With 5,000 idle threads in `poll`, on one descriptor or two, a process wakes once in two seconds, as it does on TCP.

## Two thousand busy threads

Nobody had measured busy threads that `poll` and then read. They were up to seven times slower than on TCP. The server has a thread for each
connection, which polls it alone or beside a pipe. One epoll client sends 64 bytes, on all connections at once or on each in turn. The figures are
requests per CPU-second over TCP's, from one run of 3 s each on an 8-core KVM guest, and two runs in the first column where they differ.

| Threads, what each polls, and the client | Before | Stale news dropped, and deaf threads leave their rings | Also out of the ear |
|---|---|---|---|
| 2,000, one socket, all at once | 0.34 and 0.95 | 2.04 | 2.05 |
| 2,000, one socket, in turn | 0.19 | 2.48 | 2.01 |
| 2,000, with a pipe, all at once | 0.15 | 0.23 | 1.15 |
| 2,000, with a pipe, in turn | 0.23 | 0.17 | 0.63 |
| 200, with a pipe, all at once | 0.15 | 0.18 | 0.84 |
| 20, with a pipe, all at once | | 0.72 | 1.55 |

1. **Stale news.** A `poll` that reports TCP bytes sets the socket's news, and a read of just those bytes leaves it set. The next `poll` then could not
   use the futex, found no set of bells free, and shut its ring. So the next bytes came over TCP too, for ever. A `poll` now checks such news once
   before it sleeps. This alone explains the first two rows.
2. **Deaf threads.** A ring that is shut and opened for each message costs more than no ring. After four such sleeps in a row, a thread's sockets stay
   on TCP for 20 s. About 15 threads keep their rings.
3. **The ear.** That second change gained almost nothing, which showed the real cause. We had guessed that the holders of the sets shared a channel.
   But the ear asks for `EPOLLPRI`, and the kernel's wake-up for any segment includes that bit. So each TCP message woke all 15 sleepers, even
   on a socket that had left its rings. A socket now leaves the ear with its slot.

Three later rounds gave 2.1 to 3.6 for the first row and 0.89 to 1.8 for the second. The next three rows ran in two of them, and gave 1.03 to 1.06,
0.54 to 0.95, and 0.99 to 1.12. So threads that poll several descriptors gain nothing in such numbers, and lose if they are mostly idle.
Sleeping on the futex while the lookout watches the other descriptors might cure that. It was not built, since it
needs an `epoll_ctl` for each descriptor in each sleep. [The program](alternatives/pollers.c) is kept.
