# How much a socket takes

This supersedes "Spilling" in [moving up and spilling](moving-up-and-spilling.md).
The lengths of a hold, and "lately", are superseded by [holding for a slow reader](holding-for-a-slow-reader.md).

## The problem

0.2.0 held a writer back whenever its reader was making progress, to keep bytes on rings. So a socket took less than TCP's would.
Redis dropped a steady subscriber in a burst of 1.8 MB. A socket that `poll` had called writable could give `EAGAIN`, and a non-blocking
write could sleep while it waited for the agent to grow the pool.

The opposite rule, to spill whenever the ring is full, loses the ring for good. Ring bytes come before the kernel's queue, so the ring
stays shut until the reader has emptied that queue, and a fast writer never lets it.

## Options

| Option | Verdict |
|---|---|
| Hold while the reader makes progress (0.2.0) | Takes less than TCP |
| Never hold | A bulk stream stays on TCP from its first spill |
| A ring of 4 MiB, as large as TCP's buffers | Not built. A new channel's pool cannot grow in time, and slow readers would use up the budget |
| Hold only for a fast reader | Not built. It narrows the wrong result and does not remove it |
| **Hold only a stream that has lately written more than TCP's buffers hold** | Chosen |

"Lately" is a level that rises with each write and drains at 32 MB/s. Above 4.5 MiB the stream is bulk. A hold begins at the end of a
write, so a socket that looks writable always takes the next one. It lasts 20 ms at most. If the reader took under 256 KiB in that time,
the stream stays on TCP for 256 KiB, and twice as much after each further failure. A blocking write that has over 4.5 MiB left would sleep on TCP too,
and waits 200 ms. With 20 ms it never got back to its ring on an emulated processor, whose reader took 40 ms over each read.

The ring holds 1 MiB. It holds a quarter of the send buffer if the program has set `SO_SNDBUF`, and no more than `TCP_NOTSENT_LOWAT`.

**Wrong guess:** that spilling would be enough. The Redis burst was still cut off after 0.25 to 0.55 MB. The kernel grows a send buffer
with the traffic that it carries, and it had carried none. So the first spill that needs it gives the buffer its greatest size, and
leaves automatic tuning on. A process that may not go past `net.core.wmem_max` asks the agent to.

## What it costs

Each burst that outruns its reader puts up to 3.5 MiB on TCP before it can be held. Those bytes cost what TCP's do.

| Share of bytes on rings, on a busy machine | 0.2.0 | Now |
|---|---|---|
| Two copies of 64 MB by scp | 0.98 | 0.88 |
| nginx, 96 MB on two connections | 0.93 to 0.95 | 0.92 |
| The same with TLS | 0.97 | 0.90 to 0.91 |

A stream of under 32 MB/s that always has more than 1 MiB unread stays on TCP. The chaos checker found such streams, with three or four
messages of 900 KB in flight. It and the two tests above now excuse those bytes, and keep their bars for the rest.

A burst on a new channel spills too, since a writer never waits for the pool to grow. A spill counts towards growth by its size. A long write used
to ask once it reached the pool's last quarter, before it knew what it would lack, and only one request stands at a time. Of messages of 1 MiB,
the first five then spilled. It now asks when it runs out, and the first three do.
