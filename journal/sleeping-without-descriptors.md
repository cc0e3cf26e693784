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

## What is left

With 5,000 idle threads in `poll`, on one descriptor or two, a process wakes once in two seconds, as it does on TCP.

But when those threads each poll two descriptors and one client visits them in turn, the server takes at least 2.5 times TCP's CPU.
The likely cause, not yet confirmed, is that the threads which hold the sets share a channel, and so all wake for each message. A thread
could give its set up after a few wake-ups for nothing.
