# Memory: a growing ring for each connection, which lost

## The problem

The obvious layout gives each direction of each connection a ring whose pages appear as they are touched. It needs no
allocator, and no two connections share anything. [memory.md](memory.md) describes the pool that was chosen. This file
has the measurement of the obvious layout.

## What was built

[alternatives/ring-per-connection.patch](alternatives/ring-per-connection.patch) changes the benchmark's bare ring, so
neither side of the comparison pays for socket semantics. It gives the design its best case:

- Every message starts at offset 0, so a ring grows only to the largest message that it has carried.
- The rings are 1 MiB stretches of one sparse memfd, so there is no cost for making and mapping 12,000 files.
- Waiting and notification are the bare ring's own.

`KEPT_KIB` sets how much of a ring stays after a larger message; the reader punches out the rest. The patch applies to
commit `fa0fc56`:

    patch -p1 < journal/alternatives/ring-per-connection.patch && make
    sudo KEPT_KIB=16 build/bin/nearwire bench --paths bare --seconds 3

## Numbers

Larkspur at peak on 8 cores of a quiet AMD EPYC guest, after 3 s of warm-up and 3 s of measurement. Three rounds, each
with one seed for all four layouts.

| Layout | Requests per CPU-second | Shared memory, MiB | Page tables, MiB |
|---|---|---|---|
| A ring a connection, never shrunk (`KEPT_KIB=1024`) | 2,125; 2,609; 3,612 | 8,899 to 10,900 | 115 to 118 |
| A ring a connection, punched back to 16 KiB | 481; 603; 581 | 287 to 300 | 112 to 115 |
| Bare: one 1 MiB ring each way for a pair of processes | 4,305; 5,984; 6,574 | 287 | 5.6 to 5.8 |
| Nearwire: chunks pooled for a pair, with socket semantics | 3,706; 4,806; 5,248 | 79 to 81 | 5.5 |

Plain TCP made 1,226 to 1,381 in an earlier run on the same kind of machine.

## Why the pool won

- Left alone, the rings took a hundred times the 96 MiB goal within 6 s, because any connection may get the next 500 KB
  reply. They were also half as fast as a shared ring. Part of that is first-touch faults, which had not ended; the run
  does not separate them from cold caches.
- Punching held the memory to three times the goal, and made the rings slower than TCP.
- Page tables alone were past the goal. Each connection's 2 MiB of addresses takes a page of table in each of its two
  processes. Smaller rings would cut this, but not the other two costs.
