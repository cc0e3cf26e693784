# Streams: what limits one, and what we tried

## The problem

iperf3 ran at 0.7 to 1.0 times plain TCP on one machine and 2.4 to 5.7 on another, against a goal of 5. Runs of one build
on one machine gave 6 to 30 GB/s, so no change could be judged.

The guest's kernel shows one L3 cache, but its virtual cores float over the host's chiplets. So each measurement here first
times the round trip of one cache line, and is called *near* if that is under 250 ns. Most pairs of cores were *far*. Sorted
that way, the figures repeat. All are GB/s, medians, on KVM guests of AMD EPYC (Zen 5) with Linux 7.3.

## The copy

[placement.cpp](alternatives/copying/placement.cpp) passes 32 KiB blocks through a bare ring of 1 MiB:

| Way | Near | Far |
|---|---|---|
| **`rep movsb` in and out** | 38 | 15.7 |
| AVX-512 loads and stores | 27 | 4.9 |
| Streaming stores | 15 | 15.2 |
| The reader prefetches its block first | no such run | 14.2 |
| The writer prefetches its block for writing | 19 | 13.0 |
| The reader flushes what it has read | 13 | 9.1 |

On a quiet machine, two runs gave 18 and 20 far for `rep movsb`, and 25 and 20 for streaming stores, which had half its speed near.
Choosing between them would need a writer to know where its reader is, and we did not build that.

**Wrong guess:** that the writer pays to invalidate lines that the reader still holds, so that the choice of chunks matters. An
earlier form of that program gave 14, 10, 13 and 13 far, with rings of 96 KiB, 256 KiB, 1 MiB and 8 MiB; on a second machine
12, 17, 17 and 15. There streaming stores reached 18 with the larger rings, and 12 near, where `rep movsb` has 40.

The slow side is the reader. In a profile of iperf3 on two pinned cores, its copy took three times as long as the writer's, and
the writer spun for room.

Nearwire itself carries 13 to 15 far and 34 to 43 near in blocking writes of 128 KiB or 1 MiB. That is the bare ring's speed.
Plain TCP has 2.7 to 4.5, so the goal is met near and missed far. We did not try to keep the two ends near each other:
it would mean changing a program's affinity, by a topology that the guest cannot see.

One 32-core guest gave iperf3 only 3 to 7 GB/s, and 11 with both ends on one core. The reader was in its copy all the time. We suspected a
slow case of `rep movsb` on the reader's side, and tried 15 offsets between the ring and its buffer on four machines: none stood out. On that
guest a bare ring carries only 5 to 8 GB/s between far cores, which may be on different sockets. Other guests give 8 to 31.

## Fewer commits

A record costs the writer several misses on shared words. [one-commit.patch](alternatives/copying/one-commit.patch), for commit
`cbf734b`, publishes up to 128 KiB with one compare-and-swap. Far, two alternating runs:

| Write | A commit for each record | For each 128 KiB |
|---|---|---|
| 128 KiB | 14.0, 14.4 | 13.8, 13.1 |
| 1 MiB | 14.9, 14.6 | 14.9, 13.8 |
| `sendfile` | 8.3, 8.3 | 8.2, 8.6 |
| 32,000 B | 7.4, 7.5 | 14.9, 14.5 |

The last row was the patch's side effect: it let writes of one record avoid the slow case of `rep movsb`
([moving-up-and-spilling.md](moving-up-and-spilling.md)), which they had always met from a page-aligned buffer. One mask in the
allocator does the same, by starting no such record at a page's start, so we kept that and not the patch.

| Far | Before | With the mask |
|---|---|---|
| 32,000 B | 5.1, 5.1 | 11.8, 13.6 |
| 16 KiB | 5.3, 5.5 | 8.8, 10.6 |
| 8 KiB | 6.9, 5.6 | 7.1, 6.7 |

Larkspur's peak did not change: medians of 6,020 requests per CPU-second without the mask and 6,220 with it, over 12
alternating pairs that ranged from 4,700 to 8,000.

## sendfile

TCP sends a file's pages without a copy. We `pread` into the ring. Near and far, in the same program:

| File | `pread` | `pread` to private memory, then one copy | Map, copy, unmap, by 2 MiB at most |
|---|---|---|---|
| 128 KiB on tmpfs | 14, 7.5 | 14, 8.8 | 4.1, 3.4 |
| 128 KiB on ext4 | 24, 9.9 | 22, no such run | 6.0, 4.6 |
| 128 MiB on tmpfs | 3.7, 3.2 | 3.5, 3.0 | 2.7, 3.0 |
| 128 MiB on ext4 | 8.3, 7.0 | no such run, 6.7 | 13, 9.0 |

A mapping wins only for a large file on ext4, and loses by up to four times elsewhere, so `pread` stays. A mapping kept between
calls would suit iperf3, which sends one small file for ever. We did not build it: it would keep deleted files on the disk.

A large file on tmpfs is the worst case. Its copy is bound by memory and by a look-up for each page, and runs at 2.4 to 3.1 where
TCP has 2.9. A first transfer of 32 MiB took 18 to 22 ms against TCP's 11 to 14. On ext4 the large file has 6.5 against 4.2.

## A connection's start

One transfer of 32 MiB between two new processes: MiB on TCP and time in all, medians of 11, two alternating runs on a busy
machine. Plain TCP took 10 to 15 ms.

| Writer | 0.1.0 | Commit `92ceb76` |
|---|---|---|
| Blocking, 128 KiB | 2.9 and 3.1 MiB; 5.6 and 4.5 ms | 3.2 and 3.0; 4.9 and 5.4 |
| epoll, 128 KiB | 3.1 and 3.6; 22 and 18 | 3.5 and 2.9; 5.3 and 6.7 |
| epoll, `sendfile` of 2 MB | 5.7 and 5.7; 11 and 10 | 3.4 and 3.0; 9.3 and 9.5 |
| One `write` of all | 32 and 32; 14 and 17 | 2.8 and 3.8; 8.3 and 8.0 |
| To a server that forked | 32 and 32; 11 and 14 | 3.0 and 2.8; 5.4 and 5.7 |

- **A long write was one kernel call**, and pairing needs three calls from each end. It now goes in steps of 128 KiB, for a
  connection's first 64 MiB on TCP. The first version let another thread's `O_NONBLOCK` cut a blocking write short between two
  steps; a differential case caught it.
- **An event loop's window never grew.** It grows with the bytes since the last small write, and the 32 bytes left over from a
  write that was cut short counted as one. The two ends then woke each other for every 64 KiB.
- **The search for a forked socket's other holders** asked every process on the machine for its namespace, 6 ms under the
  profiler. Leaving out kernel threads brought that to 2.6 ms, and most of the 32 MiB still went by TCP. The last row is the work of
  commits `d628cf9` and `f233e25`, which spare a forking server the search.

The 3 MiB that remain are about a millisecond of TCP: two sessions, an inspection and a channel. We could hold the writer
meanwhile. That would raise the share on rings and make a transfer of a few megabytes slower than TCP, so we did not.
