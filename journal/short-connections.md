# What a short connection costs

## The problem

A connection that serves one request stays on TCP, and should run at 0.95 of plain TCP's speed. It measured 0.72 to 1.09, and had
no profile.

## What we found

nginx and our client spend about 110 µs of CPU on each connection, on a KVM guest on AMD EPYC.

**Wrong guess:** that the library's system calls and page faults were the cost. It added three calls to the programs' 18: a
`getpid` at each end, for the audit of inline system calls, and one `clock_gettime`. It added no page fault. A single-threaded
process now makes no `getpid`.

The cost is user time. The library has 5.1 to 5.5% of the samples, of which 1% moved there from libc. The profile is flat: apart
from the returns from system calls, no instruction has more than 0.11%. Locked instructions have 0.8% in all, and function entries
0.7%. We take the rest to be cache misses, as a hundred microseconds of kernel run between two visits to the same code.

| Option | Result |
|---|---|
| Link-time optimisation of the library | 5.2 and 5.3% of the samples, against 5.4 and 5.1 |
| The clock by the vDSO | Not built. A call is about 0.2% here, and libc's name for it may be another preloaded library's |
| Following a socket only once it has traffic | Not built. It would remove most of the cost, but the guest would have to learn the socket's epoll registrations afterwards, from `/proc` |

## Ten thousand connections

The sweep's `poll` cell gave 0.5 to 0.9 times TCP, and timed its own warm-up: one `poll` of 10,000 sockets takes about 12 ms, so
the client, which touched one connection at a time, reached about a hundred. It now touches all at once, and the cell gives 8 to
19. Before that change, with every connection still on TCP, a new run gave 0.97 to 1.27.

The guest also gave the kernel the whole list every 20 ms, which then took most of the time. The interval now grows with the
list: 1,570 to 2,580 requests a second, against 400 to 1,240.

We considered offering a socket because it has long been in a long `poll` list. It would have cured the cell, and little else: an
idle peer that does not poll would never offer its end.
