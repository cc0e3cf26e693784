# epoll_ctl without the kernel

## The problem

redis-benchmark gained 2.0 to 2.3 times on rings, where our own checked client gained 9 from the same server. We had put that
down to the client. Its profile showed 70% of its time in the kernel, and a count showed why: five `epoll_ctl` calls a request,
as it removes its socket, adds it for writing, and changes it back for reading.

## Options

| Design | Requests a second | To plain TCP |
|---|---|---|
| Every change goes to the kernel | 108,000–127,000 | 2.0–2.2 |
| Changes wait until the kernel's set is next asked | Not built: a turn of 50 connections outlasts the interval at which it is asked, so two calls a request would remain | |
| **The kernel keeps the registration for reading, and the watch alone changes** | 599,000–789,000 | 9.4–12.2 |

Three alternating rounds on four cores of a busy KVM guest on AMD EPYC.

## Why it is safe

While both rings run, the kernel has nothing to report but that the socket is writable, and a muted watch already speaks for it
there. If the kernel does report a lagging socket, it is told the truth then, and the event is dropped or asked for again.

The danger is anyone who sees the kernel's set without that filter. So a set stops lagging, for good, when it is shared, nested,
polled or used by a second thread. The last is because a thread could take a removed socket's event from the kernel just as
another closes the socket, and hand the program stale data. A watch stops when its descriptor closes, or when another
registration takes the same data. Edge-triggered and one-shot watches never lag, since a change re-arms them.

We took seven of these guards out in turn. The cases in `tests/differential/cases/epoll_lag.cpp` caught five, and a sixth after
a case was sharpened. The guard at `fork` needed a socket that is made afterwards, since a child's copies of the watches filter for it too.
