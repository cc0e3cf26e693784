# Memory: chunks pooled between two processes

## The problem

12,000 connections in 96 MiB is 8 KiB each, and Larkspur's replies run past 500 KB. Most of its bytes are in such
messages, and any connection may get the next one. Faulting in and punching out 256 KiB costs 230 µs, several times the
copy, so a ring for each connection must either keep its high-water mark or pay that again and again.
[memory-per-connection.md](memory-per-connection.md) has that design's numbers.

A pool for the whole host, or for each writer, would let a third VM read the bytes. Two processes is the widest sharing
that keeps a connection's bytes to its two ends. Larkspur's 12,000 connections fall into 144 such pairs.

## What we chose

A channel is one memfd for a pair of processes: 448 slots of one cache line, and a pool that both directions share. A
write takes chunks of 512 B from a bitmap, lowest first, and the read gives them back. An idle connection costs 96 B.

The agent owns whatever it has not granted, simply by leaving those bits clear. It grows a pool by setting a word, and
shrinks it by a compare-and-swap on a word that is wholly free. Guests know nothing of a budget, and nobody waits.

## The pool alone was not enough

**Wrong guess:** that memory would follow the bytes in flight by itself. The first version held 216 to 240 MiB at peak. Eleven
channels in twelve had grown past 1 MiB, because one large message, written while its reader waits for a core, is all in
flight at once, and each channel sees one every few seconds.

**Second wrong guess:** that a smaller window for writers that trust their reader would cure it. Memory stayed at 206 to
230 MiB. Trust was earned when a write found the ring full, and with a 1 MiB pool it never did.

So an event loop's large writes start in a small window, and it gets a short write as it would from a small send buffer.
Larkspur at peak, MiB of shared memory and requests per CPU-second
([machines and code](alternatives/guest-switches/README.md)):

| Window | A | B | C | D |
|---|---|---|---|---|
| 64 KiB | 68, 9,404 | 70, 6,847 | 66, 5,374 | 65, 4,179 |
| **96 KiB** | 82, 10,020 | 84, 7,786 | 82, 5,736 | 75, 5,152 |
| 256 KiB | 138, 10,580 | 137, 8,919 | 126, 5,775 | 124, 5,493 |
| 1 MiB | 215, 8,375 | 213, 8,844 | 209, 6,136 | 210, 5,607 |

256 KiB is up to 15% faster and misses the memory goal, so 96 KiB it is. A stream's window grows to an eighth of what it has
sent, so bulk transfers still get the whole megabyte. Capping the budget at 96 MiB instead met the goal too, but sent 3%
of the bytes over TCP and cost 12 to 20% in three of four pairs of runs on a busy machine.

## The price of sharing a pool

The bitmap's cache line crosses between the two cores twice a message, and a 64 B round trip took 1.9 µs against the bare
ring's 0.9. Each side now keeps the last small record that it read and reuses it for its reply (`Spare`): 1.5 to 1.9 µs.
Dropping locked instructions in single-threaded processes, each of which waits for earlier stores to reach the other core,
took the round trip between cores that share a cache from 0.53 to 0.36 µs.

## A window that depends on the load

Longer runs showed that 96 KiB was not enough either: after 20 s on a fast machine the pools held 100 MiB, as rarer bursts
came. And at light load the window was the main cause of the p99, since each pause in a large message is two wake-ups.
The figures are from [alternatives/live-switches](alternatives/live-switches/README.md).

So a connection's own window is smaller, and it may go further in the pool's first blocks. Those are shared by the channel, so
they add a fixed amount however many large messages meet there.

| Own window, common blocks | MiB after 20 s (Near) | Peak (Far) | Light load (Far): CPU, p99 |
|---|---|---|---|
| 96 KiB, none | 100 | 1 | 1, 1.63 ms |
| 96 KiB, 12 | | 0.96 to 0.99 | 0.89, 0.96 ms |
| 96 KiB, 24 | | 0.86 | 0.94, 1.11 ms |
| 64 KiB, none | 77 | 0.99 (Near: 0.97) | |
| 64 KiB, 8 | 98 | | |
| 64 KiB, 12, but 96 KiB in all on a busy core | 93 | 1.05 | |
| **64 KiB, 8, but 96 KiB in all on a busy core** | 90 | | |

**Wrong guess:** that a wider window would help at peak too, by saving switches. It lost, presumably because the chunks no longer
stayed in the cache. Hence the limit on a busy core. Beside CPU hogs, where every wake-up may wait for a time slice, 12 common
blocks took the p99 from 11 and 18 ms to 7.4 and 9.2, against TCP's 9.9.
