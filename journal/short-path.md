# The short ring path

## The problem

In 0.2.0 a `send` on a ring took 893 instructions. The aim was 250 more than libc's own wrapper takes, and a cost within a tenth of the
floor's, which is a bare queue with no socket semantics. Every turn of a service starts with cold caches, so the lines and pages that a message
touches matter more than the instructions.

## Instructions

`tests/instructions` counts them by single steps, for 64 bytes.

| Above libc's | `send` | `recv` |
|---|---|---|
| A path of its own, chosen by the descriptor's word, with no reference count | 426 | 407 |
| One try at the first block and at the commit; a read of just one record skips the chain; no spare chunk | 328 | 281 |
| The entry calls the path directly | 305 | 259 |

Of the 305, the entry has 57 and the copy 29. Taking chunks has 32, the commit 28, telling the reader 27, and the counters that `nearwire ss` shows
19. We saw ways to take off about 50 more, by keeping derived pointers in the socket and by a case for records of one chunk. We left them,
because the profile below puts nearly all of the time elsewhere.

## Lines and pages

These are counted from the code, for one small message. They leave out what every call of the process touches.

| | Lines | Pages | Of those lines, touched for this connection alone |
|---|---|---|---|
| Write: the descriptor's word, the socket (2), its counters, the slot, the free map, the doorbell, the record | 8 | 5 or 6 | 5 |
| Read: the word, the socket (2), its counters, the slot, the record, the free map | 7 | 5 or 6 | 5 |
| The floor's write: its entry for the descriptor, the queue's tail, the record | 3 | 2 or 3 | 1 |

A socket's hot fields were moved into three lines. Both rings of a slot share one line. The first tenancies lie in the channel's first page, and
the private ledger of chunks is gone.

**The floor's single queue was not built.** It would save the slot and the free map, but not the socket, which is the largest miss. And
one unread socket would block the queue, so a reader would have to copy other sockets' bytes aside. That is an allocation that can fail, it
doubles unread bytes, and a forked child could not read them. A socket's seal and its write could also no longer meet in one word.

## The profile

Larkspur at peak with small messages, on 8 cores of a shared KVM guest on AMD EPYC. Writes had 6.0% of the samples, against 1.7% for the floor's,
and a quarter of all samples were idle.

| Where a write waits | Share of its samples |
|---|---|
| The socket's sending line | 42% |
| The slot | 21% |
| The commit, which waits for the copy's stores | 15% |

Builds took turns in one run. The figure is a write's samples over those of a function of Larkspur's own, since the machine's speed varied.

| Change | Before | After | Verdict |
|---|---|---|---|
| A read prefetches the sending line, for the reply | 1.67 to 1.78 | 1.48 to 1.52 | Kept |
| Sockets 576 bytes apart, in case 512 crowds them into few cache sets | 1.50 to 1.56 | 1.39 to 1.59 | A wrong guess |

A channel used to keep the chunk that it had just read, for its next write. That went with the shorter path; commit 3d2177e is the last with it.
We could not measure a difference in a ping-pong, whose round trip is 0.7 or 1.3 µs in both builds according to where the host puts the cores.

## The result

Requests per CPU-second over TCP's, by `nearwire bench peak --mix`, in three rounds of 2 s. This was before the prefetch above, and the host
took up to a core away.

| Mix | Nearwire | The floor, with no placement | Ratio |
|---|---|---|---|
| Small | 6.16 (5.43 to 7.34) | 7.18 (6.11 to 7.68) | 0.86 |
| Typical, 5 KB | 5.46 (5.23 to 5.46) | 5.88 (5.74 to 5.99) | 0.93 |
| Heavy | 3.43 (3.38 to 4.36) | 4.29 (4.14 to 5.34) | 0.80 |

So the aim is met for the typical mix alone. With the heavy mix, 3% of the bytes spill into TCP, since the budget bounds the pools, and the floor's
memory has no bound.

## A second pass

| Above libc's | `send` | `recv` |
|---|---|---|
| Before | 308 | 262 |
| A copy with one vector register, and no loop up to 64 bytes | 301 | 255 |
| A pointer to the peer's doorbell; a draft of two numbers; the header written before the copy | 288 | 255 |
| A swap that returns no old value; no stand-in for the counters; a cheaper check of a record's end | 278 | 252 |
| Checks reordered, and the likely branches marked | 276 | 249 |

A second copy of the send, compiled for records of one chunk, took off about ten more. We dropped it: larger messages paid as much, and a cold
turn would fetch both copies. What is left of the send is the entry's 57, the checks of the thread and the turn, five atomic steps and the
counters. None of this was timed, since the profile above puts the time in cache misses.
