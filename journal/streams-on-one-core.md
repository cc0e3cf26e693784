# A stream's two ends on one core

This follows [a short wait for the reader](waiting-for-the-reader.md) and [what limits a stream](streams.md). A *gain* is work for each CPU-second over TCP's in the same round.
All machines are KVM guests on AMD EPYC (Zen 5), whose cores float over the host's chiplets, so two of them may be *near* or *far*.

## The problem

With nearly all bytes on rings, iperf3 gained 0.85, a checked stream 1.87, a checked `sendfile` 0.90, and nginx with files of 1 MiB 0.84. Profiles showed three causes.

- Between far cores, each line of the ring crosses twice. A bare ring carries 5 to 16 GB/s there, on two cores.
- The faster end spins. Beside a `sendfile`, the reader spun for a quarter to a half of its time.
- On one core the writer kept yielding to itself. We take it that the kernel gives two runnable threads in different groups equal shares, so the pair costs twice its slower end.

## The roofline

A byte is copied twice. On one core, by `rep movsb` in blocks of 32 KiB, in GB/s:

| The writer's buffer | 256 KiB in flight | 512 KiB | 1 MiB |
|---|---|---|---|
| 128 KiB | 46 | 43 | 37 |
| 4 MiB | 37 | 34 | 26 |

A turn also takes two wake-ups and switches, about 10 µs here. So with a ring of 1 MiB iperf3 can reach 27 GB/s, and a stream of 4 MiB writes 21 before its reader checks anything.
TCP has 2 to 4 for each CPU-second. `pread` of 32 KiB gives 27 from ext4 and 12 from tmpfs. Eight such blocks by one call give 47 and 14.

## What was built

**A seat.** Both ends count their bulk by the same epochs of 8 ms. At half a GB a second on one channel they take the [seat](seats.md) that its numbers pick. Each stays while its own CPU time for a byte is no higher,
and the stream takes at most half as long again, or a sixteenth of a nanosecond a byte if that is less. So ends that both compute keep two cores. Once a second they part for two epochs and measure again, since a paced stream may since have
outgrown one core. Failed tries back off to one in four seconds.

**A sleep for room.** A streaming writer with a full ring sleeps on a futex, and the reader wakes it when a quarter is left. It sleeps for 4 ms at most, and a timeout bars such sleeps as a lost slice bars yields.
A non-blocking writer pays for the time as for a spin, so a slow reader cannot hold up an event loop for longer than it could before, but for one such timeout.

**Files in batches.** `sendfile` fills up to eight records by one `preadv2`, and tells its reader once. Plain `preadv` would have been one more call for every seccomp filter to allow.
After a spill, a blocking `sendfile` used to copy all the rest of its call through TCP, at half of TCP's speed. It now looks at its ring again after each step. That was not timed by itself.

## Results

Gains in three rounds of `nearwire bench stream`, `sendfile` and `peak --mix heavy`, with the builds in shuffled order. Each had 8 cores of an otherwise idle guest with 32, and four scenarios ran side by side.
"Before" is `a5e49123`. "After" is `effda6ff`, which has other changes too, so the last two columns switch one part of it off.

| Work | Goal | Before | After | No seat | No sleep |
|---|---|---|---|---|---|
| iperf3 | 4.0 | 1.02, 1.05, 0.96 | 2.43, 2.65, 3.96 | 1.59, 1.22, 1.45 | **4.08, 4.07, 4.59** |
| iperf3 by `sendfile` | | 0.74, 1.76, 1.12 | 1.88, 3.40, 3.17 | 1.40, 2.71, 1.82 | 1.83, 3.57, 2.47 |
| Checked stream | 3.3 | 1.86, 2.08, 1.42 | 2.73, 2.52, 2.04 | 1.45, 2.18, 1.28 | 1.80, 2.18, 1.24 |
| Checked `sendfile` | 1.0 | 0.94, 1.22, 1.43 | 1.50, 1.43, 2.58 | 1.19, 1.17, 1.46 | 1.46, 1.74, 2.25 |
| `sendfile` of 64 MiB | 1.0 | 0.77, 0.74, 1.01 | 0.97, 0.90, 0.98 | | |
| nginx, 1 MiB files | 1.0 | 0.88, 0.82, 0.68 | 0.93, 0.77, 0.80 | | |
| Larkspur's heavy mix at peak | 5.0 | 3.77, 3.84, 3.42 | 3.73, 3.62, 3.69 | | |

**Only the checked `sendfile` meets its goal there.** On two cores of a second guest, which were mostly near, iperf3 gained 5.8 to 7.4, the checked stream 2.9 to 4.0, its `sendfile` 1.8 to 2.6 and nginx 1.2 to 1.7.
With all three parts off they had 3.3 to 6.3, 2.7 to 3.3, 1.5 to 2.1 and 1.1 to 1.3. Without the batches alone, nginx had 0.91, 0.75 and 0.71 on the first guest, and 1.29, 1.22 and 1.17 against 1.23, 1.55 and 1.47 on the second.

**A seat trades speed for a core.** The checked stream fell from 7.2-8.3 GB/s to 6.1-6.9, where TCP had 4.1 to 5.3. On near cores it fell from 14-17 to 10-14. The checked `sendfile` had 4.9, 4.3 and 5.1
against TCP's 5.4, 4.9 and 3.0, so it was the slower in two rounds. iperf3 rose from 3.2-4.6 to 6.8-7.6.

## What bounds the rest

- **One stream.** The first guest takes 150 µs for a turn of 1 MiB, and the second 55. We suspect its timers and switches, and did not profile it. On the second, the checked stream's core spends 43% copying, 25% checking and 11% switching.
- **nginx.** Its 256 MiB of files come from memory, and each of four workers serves four threads, so there is no pair to seat. The copy into the ring has 27% of the samples and the copy out 16%. TCP makes one copy, for 13% of its own.
- **The heavy mix.** On two cores, copying has 18% of the samples and switching 15%. No other function has 4%. No thread there streams on one channel.

## What else was tried

[stream-switches.patch](alternatives/copying/stream-switches.patch) has the switches of the last runs, as bits of `NEARWIRE_X`. Figures are gains in three rounds.

| Option | Outcome |
|---|---|
| Judging a seat by the stream's speed alone | Four pairs that exchange 100 KB on two cores gained 2.97, 2.94 and 3.34, against 3.33, 3.31 and 3.74 with none of this. A seat frees no core there. With the rule on CPU time: 3.21, 2.98 and 3.20, against 3.08, 3.46 and 3.06 |
| 512 KiB in flight in a seat | The checked stream had 2.25, 2.76 and 4.18, against 2.31, 3.20 and 5.23. **Wrong guess:** that fitting L2 would matter. The switches cost more |
| A reader that never spins after a full record | With no seat, the checked `sendfile` had 1.08, 1.32 and 1.70, against 1.25, 1.56 and 1.51. Waking an idle core costs what the spin did |
| Every `sendfile` on TCP, beside rings | nginx had 0.93, 0.94 and 0.90 on two cores, against 1.23, 1.55 and 1.47 |
| A `sendfile` that spills once its channel has 1.5 MiB in flight | 1.27, 1.26 and 1.23 in the same rounds |
| A ring that takes 64 KiB more, so that a header and 1 MiB fit | nginx had 0.98, 0.88 and 0.81 against 0.93, 0.77 and 0.80 on the first guest, and 1.53, 1.47 and 1.46 against 1.66, 1.20 and 1.55 on the second |

## Trying to break it

Checked streams of 2 to 8 GB kept every byte, with random sizes and a reader that stalls for up to 12 ms. They had a timer's signals, `SO_SNDTIMEO`, another thread's `close` or `shutdown`, and migrations.
`sendfile` had both kinds of offset, and a file that shrank and grew. A cut within a page gives the reader zeros, as on plain TCP, since a spilled byte is still the file's.
No `fork`, `exec` or `sched_getaffinity` met a seat, and an affinity that was set from outside was kept. Go's streams, and four pairs on four cores, moved at least as much as on TCP.

The sleep for room has no model. It ends by itself, and then only chooses between another look at the ring and a spill, both of which a writer may always do.

An event loop served one stream and one client of small requests, on two cores. With one write for each turn, the requests' p99 was 0.5 to 5.3 ms in seven settings, against TCP's 1.3 to 5.3. Each was run once.

**A loop that writes until `EAGAIN` can starve its other clients**, since a reader of many GB a second never lets it get that. These are their longest waits in three runs of 2.2 s, in seconds:

| The loop | TCP | `a5e49123` | With seats and sleeps |
|---|---|---|---|
| `write` | 0.06, 0.14, 0.26 | 0.62, 0.96, 1.51 | 2.2 each time |
| `sendfile` | 0.02, 0.02, 0.05 | 0.11, 0.29, 0.66 | 1.69, 1.74, 2.12 |

That source was endless, and gave 9 to 30 GB a second. Behind a reader of 1 GB a second, no wait was over 0.05 s on any of the three.
In [a trial](alternatives/copying/long-turns-spill.patch), a thread waited for its reader no more once its last `epoll_wait` was four epochs old. The longest wait fell to between 0.04 and 0.07 s.
But `write` fell from 21-30 GB/s to 3.5-7.3, and `sendfile` from 9-12 to 2.1-2.2. We expect that Go's writers, which starve nobody, would pay the same.

The product does the same after twelve epochs, which is 0.1 s, and spares Go. In three runs on two cores, the longest waits were 0.11, 0.11 and 0.27 s by `write`, where TCP's were 0.10 to 0.26.
By `sendfile` they were 0.10 to 0.16 s, where TCP's were 0.03 to 0.05. The speed stayed at 18 to 33 and 9 to 11 GB/s, against TCP's 3 and 1.5. The median wait was 0.6 to 102 ms, and TCP's under 0.5.
The fault depends on the reader's speed, so the cure has no test. A better one would give `EAGAIN` with no spill, and the waits would have to report an edge after it.

That cure first applied only to a thread whose last wait was in epoll, and a later attempt to break it found that a `poll` loop still starved its clients. It now applies to any write that must not block.
These are the longest turns in runs of 3 s on two cores, beside the test suite.

| Build | `poll` | epoll |
|---|---|---|
| 0.4.0 | 0.03, 0.04, 0.05 s | Not run |
| With the cure for epoll alone | 0.41, 0.84, 1.67, 1.91, 3.00 s | 0.11, 3.00 s |
| Now | 0.11 to 0.13 s in five runs | 0.13, 0.15 s |

The spills cost such a `poll` loop a quarter of its speed in two alternating pairs (14 GB/s, from 18), and two thirds in three runs on a busier machine (3.3, from 10), where 0.4.0 had 1.2.

## Left open

**Yielding before the sleep.** On the first guest iperf3 does better if its writer yields, and the checked stream if it sleeps. Yields for up to 10 µs and then a sleep (bit 128) may give both.
It was timed only on one core of the second guest, where it left iperf3 as it was and cost the checked stream 6%. A single yield (bit 64) changed neither. Time both on the first.

**A sleep for every writer** (bit 32), whether or not it streams. nginx had 1.09, 0.89 and 0.85 against 0.93, 0.77 and 0.80, with p99 of 1.28 to 1.85 against 1.20 to 1.51. The heavy mix had 3.84, 4.04 and 3.76
against 3.73, 3.62 and 3.69, with p99 of 0.34 against 0.42. But any event loop could then stand still for 4 ms behind one stalled reader, where it now spins for 0.1. Its tail below the peak was not measured.
