# Ring and kernel events in one loop

Superseded by [who reports a socket](watches-and-the-kernels-set.md), [one rule for waiting](one-rule-for-waiting.md) and
[sleeping without descriptors](sleeping-without-descriptors.md), but for "Changes that change nothing".

## The problem

An event loop waits for rings, and also for listeners, timers, pipes and sockets that are still on TCP. Looking at every
ring costs in proportion to open connections. Asking the kernel on every turn costs a system call. Favouring either source
starves the other.

## Finding the ready rings

| Option | Verdict |
|---|---|
| Look at each ring | 600 cache lines a turn for a Larkspur service. Kept only for poll and select, whose lists are that long anyway |
| One doorbell page a process, written by all its peers | One line to poll, but any peer could clear another's bits and stall it |
| **A doorbell line in each channel** | A bit a slot, and the sleep flag, in 64 B. A Larkspur service polls about 7 lines |

A set with more than 32 channels stops polling those that stayed silent over a sleep; they ring their way back in.

## Merging with the kernel's events

Every registration stays in the kernel's set, so that FIN, errors, EPOLLOUT and bytes on TCP need no emulation. The same
socket can then be ready twice, and the two must become one event.

- *Leave the program's data in the kernel, and match by its value.* Nothing changes until rings are used, but two
  registrations may have the same data, and for EPOLLONESHOT we must know exactly which one fired.
- *Swap in a tag when the socket gets a slot.* That MOD raises a false edge, and whether a one-shot has fired is unknown.
- *A tag from the first ADD.* Exact, at the price of having to give the data back before a set leaves the guest's sight.

Release 0.1.0 took the last. It failed for sets that two processes hold, so the first replaced it:
see [shared epoll sets](shared-epoll-sets.md).

A nested set gets no bells, since they would make it look readable. Its outer set takes on its channels instead.

## How often to ask the kernel

Larkspur, requests per CPU-second ([machines and code](alternatives/guest-switches/README.md)):

| | A | B | C | D |
|---|---|---|---|---|
| Every turn | 10,030 | 9,667 | 5,099 | 4,977 |
| **Every 20 µs, or when it had events** | 10,020, 9,981 | 7,786, 8,181 | 5,736, 7,659 | 5,152, 5,155 |
| Every 200 µs | 10,830 | 6,778 | 3,631 | 4,999 |
| Every turn, 15% of calls on TCP | 2,863 | 2,750 | 2,562 | 2,083 |
| Every 20 µs, 15% of calls on TCP | 2,881 | 2,541 | 2,469 | 2,475 |

**Wrong guess:** that this would matter at peak. No difference stands out from the noise: an empty `epoll_wait` takes
0.2 µs, and a turn at peak handles a batch. We kept the interval for the ping-pong, whose whole round trip is 0.4 to 2 µs.
When the kernel is asked, half of the program's array is kept for it, so neither source starves.

On a core that others keep busy, every turn is more than 20 µs after the last, so the kernel was asked seven times a request. The
interval is 200 µs there. Taking turns inside one run ([code](alternatives/live-switches/README.md)) showed a gain of 1 to 3%.

## Changes that change nothing

Each short write made an event loop add EPOLLOUT and then drop it: 3.6 `epoll_ctl` calls a request, each followed by a look at the
kernel. While a ring runs the guest can speak for the socket's room, so the kernel's registration of a level-triggered watch stays
as it is. Larkspur's peak gained 3 to 5%, and a round trip that asks for room before each write, as libevent's buffered sockets
do, went from 4.2 to 2.2 µs.

## Long poll lists

With 1,000 connections, poll and select were only 1.3x TCP: each sleep put 1,000 sockets on wait queues. Sockets whose
rings are running are now left out of the kernel's poll, but for once in 20 ms, because their peers ring for any news.
That gave 26x and 20x. With 16 threads select was 0.19x, as all threads shared one channel and each bell woke them all;
threads that poll now get lanes of their own, as epoll sets do.

## Faults found on the way

- A flag says that the kernel has reported something on a socket. It was cleared when a read gave EAGAIN, which a
  level-triggered program never sees. So after one message over TCP, every later read paid a poll and an ioctl. It showed
  as `sock_poll` and `tcp_ioctl` in the profile of a ping-pong that should have made no system call.
- While one thread moved unread bytes out of a sealed ring, another in `epoll_wait` could find them in neither place and
  drop the event. Found by reading the code, not by a test. The residue is now published first.
