# splice: bulk is read from TCP

**This design has been replaced** by [a spliced socket that stays on TCP](splice-goes-to-tcp.md).

## The problem

No interface may be slower than TCP, and `splice` ran at 0.5 to 0.7 times TCP's speed at 4 MiB. HAProxy is its main user.
iperf3 through HAProxy carried 1.1 to 1.4 GB/s on rings and 2.2 on TCP; with HAProxy's splicing off, 4.5 to 4.9 on rings.

TCP gives a pipe the pages that it already has. A ring's bytes must be copied to new pages, which the kernel allocates, charges
to a cgroup and frees again, one by one.

## Options

Four cores of a busy KVM guest on AMD EPYC, ratios to plain TCP in alternating runs.

| Design | Through HAProxy | 4 MiB round trips | 64 KiB | 1 KiB |
|---|---|---|---|---|
| 0.1.0 | 0.47, 0.66 | 0.59–0.75 | 1.7–2.5 | 8.4–9.5 |
| One system call for each record (commit `9974193`) | 0.54–0.76 | 0.72–0.89 | 1.8–2.4 | 10–13 |
| **The same, and bulk is read from TCP** | 1.0–1.6 | 0.84–1.19 | stays on rings | stays on rings |

**Wrong guess:** that system calls were the cost. The kernel refuses `RWF_NOWAIT` on a pipe that has been spliced, and our
fallback made four calls for each page once the pipe held anything. With that cured, the profile was the two copies and the
pages' accounting, and rings still lost.

Not built:

- **`vmsplice` of the ring's own pages.** The pipe would refer to chunks that are then used again, and that the peer can change.
- **A pipe emulated in the guest.** HAProxy would run as it does without splicing, but every call on any such pipe would have
  to be followed, through fork and passing too.
- **Refusing `splice`**, on which HAProxy falls back by itself. TCP does not refuse it.

## What we chose

A socket leaves its slot once it has spliced 2 MiB in pieces of 16 KiB or more, and offers again 0.1 to 0.2 s after the last
such piece. Each time that it has sent something takes 256 KiB off the count, so exchanges of smaller messages stay on rings,
where they gain by waking nobody. The socket that the pipe is emptied into keeps its ring, which is where HAProxy's gain comes
from. `nearwire ss` says "spliced in bulk".
