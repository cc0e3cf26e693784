# The workload, and what a CPU-second counts

[Measuring as hosts run](measuring-as-hosts-run.md) supersedes the default sizes, the count of CPU time and the bare ring below.

## The problem

The headline is requests per CPU-second on Larkspur, as a ratio to plain TCP. Whoever writes the workload can move that
ratio by a factor of two without touching Nearwire, and so can whoever chooses the denominator or configures TCP.

## Sizes

The target says only "a median of 1.5 KB and a tail past 500 KB". Two readings fit:

| Reading | Mean call, both ways | Nearwire to TCP | Nearwire to sockmap |
|---|---|---|---|
| 1% of requests pass 200 KB and 1% of replies pass 560 KB | 30 KB | 3.3 to 3.7 | 1.6 to 1.8 |
| 0.1% do (`--tail-share 0.001`) | 8 KB | 8.6 to 9.0 | 4.0 to 4.4 |

The first is what Google reports of its own RPCs, so it became the default before anything had been measured. It is the
harder one: most bytes are in large messages, where a ring still copies twice, as TCP does. Its ratios are under half those
of the lighter tail, and are the ones in [the performance page](figures-of-earlier-releases.md).

## Other choices

| Choice | Why |
|---|---|
| A call picks its connection by Zipf's law, not the one last used | With last-used pools most connections would never carry a byte, and pairing and memory would never be tested |
| Up to six downstream services each | An all-to-all mesh would have 780 pairs of processes on a host; this has 144 |
| One call at a time on a connection | Multiplexing would batch system calls, and leave no reason for 12,000 connections |
| No work but the check | The figure is the transport's. A service that computes gains less |
| One `memcmp` against a pattern with a prime period of 32,749 B | It stays in cache, and no page or chunk size divides it. It was 3 to 4% of Nearwire's profile |
| 128 requests in flight at peak | On a busy machine, TCP made 6,952 a second at 16, 8,480 at 128 and 8,193 at 512; the bare ring 26,300, 59,400 and 61,600 |

## What a CPU-second counts

A cgroup's usage has every process, and the softirq work done on their time. It misses kernel threads, interrupts taken
while idle, and the way into and out of idleness, which is much of a wake-up in a virtual machine. The other `/proc/stat`
columns are sampled at 250 Hz, but a tickless kernel times idleness exactly. So the headline divides by wall time minus
idle time on the host's cores.

That count takes in any other program on those cores. On a shared machine it once read 7.98 cores where the lab had 1.08.
So the benchmark prints the cgroup's figure beside it, and a gap between them shows that a run was disturbed.

## What we got wrong

**TCP was handicapped for the first hour.** Namespaces inherit the machine's congestion control, and this machine's is BBR.
It showed as 24% of TCP's profile in `_raw_spin_unlock_irqrestore`, mostly under `tcp_write_xmit`, and 10 to 16% in timer
interrupts. With Reno, in one run each on a busy machine, TCP's iperf3 went from 0.91 to 1.99 GB/s and nginx from 10,900 to
25,200 requests per cgroup-second; a 10-VM Larkspur stayed at 1,079 and 1,037. The benchmark now sets Reno in its VMs.
CUBIC would be the usual choice, but a namespace may take only an algorithm on the machine's allowed list. Ratios for
streams and nginx that were taken before commit `f14f788` flatter Nearwire.

**Sockmap looked each message's peer up again,** for 4% of its profile. `bpf_msg_apply_bytes` keeps the verdict, and took
that to 0.1%.

**A short warm-up measures pairing.** Cold connections reach the threshold for an offer late. On a starved machine, 5% of
the bytes were still on TCP after 7 s and the agent was 15% of the profile. On quiet cores 3 s is enough for one host.

## The bare ring as an experiment

Before the guest existed, the bare ring showed how not to wait. One 2 s run each, on 8 busy cores:

| Way to wait | Peak, requests per cgroup-second | Cores at 1,500 requests a second | p99 there, ms |
|---|---|---|---|
| Plain TCP | 996 | 2.33 | 5.0 |
| Sleep at once | 3,739 | 0.95 | 4.2 |
| Yield for 10 µs | 5,949 | 1.03 | 2.0 |
| Yield for 200 µs | 5,299 | 2.94 | 1.3 |
| Spin for 10 µs without yielding | 989 | 1.61 | 11.1 |

With five processes to a core, a spin that keeps its core is no better than TCP. [waiting.md](waiting.md) goes on from here.

## How much the machine matters

Three rounds of commit `38b90f7`, still under BBR, gave 3.8, 4.2 and 3.4 times TCP at peak. The final three gave 3.3, 5.9
and 3.7, and the 5.9 is TCP's worst round and not Nearwire's best. Other tenants of the physical host move a single round
by more than most design changes did. That first run also caught two regressions against `baseline` that Larkspur did not
show: pgbench had fallen from 1.9 to 2.9 times TCP to 1.04, and Redis from about 10 to between 2.5 and 4.6.
