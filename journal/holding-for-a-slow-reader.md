# Holding a bulk stream for a slow reader

**This design has been replaced** by [a ring that always spills](no-hold.md).

This supersedes the lengths of a hold, and the meaning of "lately", in [how much a socket takes](flow-control.md).

## The problem

Under the sanitizers, `Reading.WaitAllFindsItsWayBackToTheRing` once put 1 MB of a 64 MiB write on its ring. It and one other case had
already been left out under emulation, as needing a fast reader. We wrote two cases that failed every time: a reader of 16 MB/s, and one
that stops for 40 ms after each 2 MiB. Reading the code then gave six ways in which a stream stayed on TCP.

| Cause | Change |
|---|---|
| The level drained at 32 MB/s even while the writer was kept waiting. So a slow reader made its writer look slow | Time in a hold, in a spill or behind full kernel buffers does not drain it |
| A hold ended after 20 ms whatever the reader had done, and the next write had to spill | Whoever finds its time up renews it, if the reader has taken 256 KiB |
| Each spill barred holds until the reader had moved again. A reader with no core got the whole send buffer | Only a failed hold does that, or a spill before the stream is bulk |
| Each stall of over 20 ms cost 4 MB, and doubled a pause on TCP | A saturated stream has no pause, and puts up with 200 ms |
| The writer counted its unread bytes after it had found the pool empty. If the reader had just emptied the ring, that looked like a pool which others had taken | It counts them first, and tries again if they have changed. A record that finds no room is halved, down to 4 KiB |
| A reader could sleep in the kernel with `MSG_WAITALL`, where it neither armed its ring nor showed progress | It waits there for one byte. And no hold begins for a reader that is in the kernel with nothing to read |

The failed run took 134 ms, so no hold of 200 ms had failed in it. That points to the third and fifth causes. **Wrong guess:** that
overloaded cores would repeat it, for the old code passed 160 of 160 runs there. The sanitizers slow the agent, so the pool stays small. With a budget
of 300 or 600 KiB the old code failed 6 of 40 runs, and the new none. The changes were not measured one by one.

## Why a saturated stream may wait longer

A stream is *saturated* once it has filled the kernel's buffers while its reader was reading. On TCP its buffers would be full whenever the
reader stalled, and would take nothing more. So a hold keeps it at most one buffer's worth behind where it would be on TCP, and that shows
only at the end of the stream. The price is that a burst which follows within a third of a second may wait 200 ms for a stopped reader, not 20.

## Options

| Option | Verdict |
|---|---|
| Count bytes since the reader last caught up, with no clock | Not built. A steady subscriber with a standing backlog would become bulk, and Redis would drop it where TCP would not |
| Call a stream bulk as soon as the kernel is full | Not built. The send buffer is full for a moment before it has been widened, and a burst of 1.8 MB would be held |
| 200 ms for every hold | Not built. A program that fills a socket, empties it and fills it again would see it fill early |
| Let ring bytes follow bytes on TCP | It would end the need for holds. But every seal and hand-back relies on ring bytes coming first |

## The result

Sixteen copies of the cases ran beside 32 busy loops on 8 cores.

| Case | Before | After |
|---|---|---|
| `ABulkStreamComesBackToItsRing` | 159 of 160, in 171 ms | 96 of 96, in 79 ms |
| `WaitAllFindsItsWayBackToTheRing` | 160 of 160, in 422 ms | 96 of 96, in 294 ms |
| The slow reader, and the one that stalls | 0 of 8 each, beside 4 loops on 2 cores | 96 of 96 each |

The four then passed 160 of 160 each beside 48 loops. They pass under emulation too, so no case is left out there.

By `nearwire bench sendfile`, in three rounds, a file of 64 MiB went from 0.98 times TCP's requests per CPU-second (0.98 to 1.10) to 1.15
(0.90 to 1.21). nginx with files of 1 MiB went from 0.95 (0.94 to 1.09) to 1.04 (1.01 to 1.05), but its p99 from 1.16 times TCP's to 1.39.
The ranges overlap.

## What still takes TCP

We logged each spill of curl and socat, beside three busy loops for each core. Nearly all bytes on TCP were written before the pairing, or
within the first 4.5 MiB. The first kind measures how long the agent waits for a core. The second is the rule that a socket takes what TCP's
would, so nginx's test keeps its allowance for each new connection. PostgreSQL's is now the size of its one burst. scp has none over a lasting
login. Its copies that each log in keep theirs: without it, three of nine runs had 87 to 90% on rings.

Tests of a fixed size can take the wait for a pairing out by slowing the VMs' links. The talker had lost 2,400 of its 20,000 rounds that way,
and now loses about a dozen. **Wrong guess:** that this would do for scp too. Its window keeps the stream at the link's pace, which is hardly
bulk, and 30 MB of 128 took TCP. So the tests of curl, socat, scp and nginx's reload still run alone.

Those tests, and the others of real programs, judged the share of 2 s of work. Beside busy loops that was one or two steps, and PostgreSQL once had
89%. They now go on for up to 20 s while the share of all their steps is under the bar. Beside 12 busy loops on 8 cores, each of the five then passed
10 of 10, where curl and socat had failed three of four beside 16. socat's share was as low as 91%, since a starved writer is not bulk.
