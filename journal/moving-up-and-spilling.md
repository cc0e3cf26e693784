# When to move up, when to spill, and how to copy

"Moving up" is superseded by [learning when rings pay](when-rings-pay.md), and "Spilling" by [how much a socket takes](flow-control.md).

Figures are requests per CPU-second unless marked; the machines and the code are in
[alternatives/guest-switches](alternatives/guest-switches/README.md).

## Moving up

A slot costs each end a message and a dozen system calls, and the agent two socket look-ups. A connection that serves one
request should never pay that.

| Offer after (Larkspur, 85% local, under migration) | A | B | C | D |
|---|---|---|---|---|
| 2 calls | 2,767 | 2,514 | 2,277 | 2,276 |
| **6 calls** | 2,881 | 2,541 | 2,469 | 2,475 |

Sooner is no better even for kept connections. A call counts once more for each 32 KiB, so a bulk stream offers at once.
A process that already has a channel also offers at a connection's second request, which is the first sign that it is kept.

The agent keeps an offer whose peer is elsewhere, and does not answer. So a remote connection offers once in its life, and
an arrival needs no announcement: the newcomer's offers meet the ones that were waiting.

## Tearing down

An idle connection keeps its slot, 96 B. Only pool pages and empty channels are reclaimed, so there is no timer a
connection, and nothing to pay again when it wakes. A blocking reader that has had nothing for 500 ms goes to sleep in the
kernel, and its next message comes over TCP.

That cost more than we thought. The run on 58 machines showed bursts of 72 KB to 1 MB, a second apart, mostly on TCP: the reader
never caught up before the burst was over. Sleeping on a bell as well would keep the ring armed, but every idle thread would then
wake for its channel's other connections. So a write of over 32 KiB that finds its reader in the kernel sends 1 KiB, and waits a
moment for the ring. Once paired, such bursts went from 13–100% on TCP to 0–1%. A burst of smaller writes still starts on TCP.

## Spilling

TCP takes about 4 MB before the peer reads, so a full ring must be able to spill. But a writer that is only faster than its
reader would spill at once and never come back.

| Option | What happened |
|---|---|
| Always spill | Not built: a bulk stream is always ahead of its reader, so it would stay on TCP |
| Wait inside the write | Not built for non-blocking sockets: the loop would never see EAGAIN, and would starve its other connections |
| Always give EAGAIN, and spill after a stall | Not built: a program that fills a socket with nobody reading would see it fill early and then empty by itself |
| Pace only after seeing the reader move during a 200 µs probe | The first version. On a busy machine the reader is waiting for a core: nginx to curl had 86% on rings |
| **The same, with one probe of 10 ms a second for each channel, and trust shared by the channel** | Over 90%. A peer that never reads can take a hundredth of the writer's time |

**What we missed.** socat polls, then makes one blocking write. TCP's POLLOUT promises room for that; ours did not, so both
ends of an echo blocked in a write and neither read until the 20 ms stall. 64 MiB took 3.06 s against 0.70 s on plain TCP,
with 45% on TCP. Spilling when both ends are held did not cure it (0.57 and 3.3 s, 35 to 41% on rings): the held end then
waited for a reader that was blocked in the *kernel's* send. Such a program is now never held in a small write, and is paced
at its next poll instead: 0.25 s against 0.64 s, 95% on rings.

An event loop that was paced in its small window used to spill as soon as its reader stalled. It now fills the whole ring first,
which took a Go server with 10,000 goroutines [from as little as 90% on rings to over 99.9%](ci-flakes.md).

## Copying

The guest has its own copy routine, because a fault in it must become EFAULT.

| Larkspur at peak | A | B | C | D |
|---|---|---|---|---|
| SSE loop for every size | 6,463 | 5,777 | 4,334 | 3,982 |
| `rep movsb` from 256 B | 11,400 | 6,874 | 4,805 | 5,082 |
| **`rep movsb` from 2 KiB** | 10,020, 9,981 | 7,786, 8,181 | 5,736, 7,659 | 5,152, 5,155 |

`rep movsb` for large copies is worth a quarter or more, probably because it does not fetch the lines that it is about to
overwrite from the other core. The threshold is lost in the noise. AVX was not tried: the raw front end would have to save
its registers on every call.

iperf3 then ran at 5.2 GB/s where a plain checked stream ran at 11.7. **Wrong guess:** that the reader was chasing the
writer's cache lines, and that streaming stores or prefetching would help. Between cores that share no cache,
`alternatives/copying/copying.cpp` gave:

| Copy into the ring | GB/s |
|---|---|
| `rep movsb`, target 8 or 48 bytes further into its page than the source | 3.4 to 6.9 |
| `rep movsb`, any other offset that we tried | 5.7 to 12.4 |
| Streaming stores | 7.0 to 11.2 |
| SSE with prefetching on both sides | 3.4 to 5.5 |

A record's bytes start 8 bytes into a chunk, and iperf3's buffer is page-aligned, as the page cache is for sendfile. So every
record hit the slow case. Aligning the target first did not help. A long write now gets out of step by making one short
record: 8.1 and 27 GB/s in two runs (the cores' placement decides), and 7.0 against 4.7 with sendfile.
