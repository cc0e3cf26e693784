# Large files by `sendfile`

## The problem

nginx with 1 MiB files on 64 connections served 0.6 to 0.85 of TCP's requests for each CPU-second. TCP sends a file's pages with no copy, so it copies each byte once, and rings copy it twice.
Since [the recall](recall.md), a ring that fills is also copied to the kernel's socket. In one profile the reader spent as long in the kernel's copy as in the ring's, although 97% of the bytes counted as on rings.

The bound is TCP's own cost. Rings beat that only while the bytes stay in a cache between the two copies, as one stream's do.

## Options

Figures are gains over TCP by `nearwire bench sendfile --only nginx --turns 6`, on 8 cores of a busy KVM guest with AMD EPYC.

| Option | Gain | Before, in the same rounds | Verdict |
|---|---|---|---|
| Each large piece goes to the kernel, and the socket keeps its slot | 0.88, 0.90 | 0.79, 0.85 | Each header begins a run that the body then ends, and the reader stays on the slow path |
| Every socket that sends a large file takes TCP | | | Not built. One stream by `sendfile` gains about 2 |
| **A socket takes TCP if it sends one while another socket's is unread in a ring** | 0.93 to 0.95 | 0.77 to 0.84 | Chosen |

So each process keeps about one such connection on rings, and a single download is as before. The socket stays on TCP for good, also for small answers.

On an otherwise idle guest, with three other benchmarks beside it, three alternating runs gave 0.91, 0.90 and 0.93 against 0.62, 0.61 and 0.61. The p99 was 0.96 to 1.06 of TCP's, against 1.70 to 1.86.
**The goal of 1.0 is missed.** The connections that stay on rings carry 8% of the bytes. [They were the rest](rows-that-lose.md#large-files), and now take TCP too.

## A program for each connection

A program that inherited a socket asked the kernel about each of the next 1,024 descriptors, although it had just listed the open ones. It now stops at the highest of those.
A loop of `fork` and `exec` took 7 and 11% less CPU time in two pairs of runs on busy cores. `short --only execs` gave 0.63, 0.66 and 0.63, against 0.63, 0.60 and 0.60, so **the goal of 0.95 is still far off.**
What is left is [the rewriting](pages-of-a-fork.md): such a program takes 193 page faults, against 69.
