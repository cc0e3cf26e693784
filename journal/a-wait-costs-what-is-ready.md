# A wait costs what is ready

## The problem

`nearwire bench dense` has about 400 processes and 5,500 channels. Each process wakes every few milliseconds, for one message. An epoll set wrote to up to 32 doorbells
before each sleep, read them, and wrote to them again afterwards. Each lies in a page of its own, under a page table of its own, and all had left the caches.

All figures here are from 8 cores of a KVM guest whose other 24 cores were busy and shared its one L3 cache. The same build gave a gain of 0.84 there, and 1.07 on a quieter day.
TCP's own cost moved by 30% from run to run. So **no single figure here is better than a fifth**, and the profiles say more than the gains.

| Cores, at 3,800 requests a second | TCP | Before |
|---|---|---|
| TCP's reads and writes | 1.55 | 0.80 |
| Waking, switching and leaving idle | 1.20 | 1.21 |
| The program and libc | 0.49 | 0.45 |
| The library | | 0.90 |
| Of that, the wait and its scan | | 0.28 |
| Its other system calls | | 0.32 |
| The agent | | 0.47 |
| All | 3.72 | 4.78 |

## Options

| Design | Verdict |
|---|---|
| One doorbell page for each reader, which all its peers write | Not built. One VM could clear another's marks, and so stall its connections |
| One for each reader and peer VM | Not built. It divides the scan by four here, and adds a second kind of shared memory to migration and recovery |
| One pool for each pair of VMs, or for each writer | Not built. A third process could read the bytes |
| Pages that move between channels with the bytes | Not built. Each would be faulted in twice and punched once, which costs more than TCP's copy. Spilling already gives rare large messages the kernel's shared pool |
| Always scan | The old design |
| **Leave the request for a bell standing, and read only the channels that have rung, while the loop often sleeps** | Chosen |

A sleeping reader has to be rung anyway, and the kernel's ready list already names the bell. So this costs a quiet loop nothing, and needs no change to the layout or to what VMs share.
A busy loop must still scan, because then neither side makes a system call. `ScanAccount` chooses. Its weights are estimates from the profile, and were not tuned.
`tests/model/switch.pml` lets the reader change its way at any wait, and finds two planted bugs.
With scanning turned off for every set, the differential cases and the scripts about epoll had no failure that concerned waiting.

A busy set still scans at most 32 channels, and hears the rest by bell. After a quiet spell the first to ring get the places. A set with several threads, or one that is polled, nested or shared, never stops scanning.

**By itself its gain does not stand out of the noise.** In the profiles, the wait and its scan fell from 0.84 of the program's own time to 0.53, which is about 2% of all.
Two rounds in turns, with 110 VMs of four workers and 20,000 lasting connections, gave 1.33 and 1.52 against 1.44 and 1.46 for always scanning. It stays because its cost does not grow with the peers.
In those rounds five of six runs had a p99 of 140 to 370 ms, with either way of waiting. That was not traced.

## Smaller changes

| Change | What it gave |
|---|---|
| [Prefetch the pages that a turn will touch](alternatives/cold-turns.patch), as the sleep ends | Not kept. The library's time over the program's own fell from 2.83 to 2.59. But the heavy mix gained 3% at 40%, lost 4% at peak, and had the worse p99 in all four rounds |
| Read `tcp_wmem` every 10 s, not at each widening | `open` had taken 0.05 to 0.17 cores, and now takes under 0.01 |
| A channel's first 12 sockets lie in its `Mapping` | One private page less for each channel. Not timed alone |

Larkspur at 40%, with all of this entry but the prefetches and with [roomier pools](a-budget-that-follows-the-host.md), gave 2.55 and 2.59 against 2.40 and 2.47, in turns.
At 10% it gave 1.95 and 2.21 against 2.01 and 2.03, and its p99 over TCP's was worse: 1.37 and 1.41 against 1.18 and 1.31.

The heavy mix at peak gave 5.13 and 5.15 against 4.48 and 4.54, with a cheaper agent and fewer looks for maps as well. Without those two, in another series, it gave 4.43 and 4.74.

## Wrong guesses

- That the scan was the main cost. It was under a tenth. With it gone, and before the agent was made cheaper, the gain was still 0.86 to 0.88.
- That making a channel mattered. Mapping, faults and `epoll_ctl` came to under 0.05 cores, with 70 new channels a second. Slots and the agent's reports cost ten times that.
- That a quiet socket could look for a BPF map less often. It took 0.08 cores, but it would widen the second in which a late map can reorder bytes, so it was taken out again.

## What is left

The best run used 2.62 cores at 3,200 requests a second, against TCP's 3.82: a gain of 1.45, where the goal is 1.8. With the prefetches, a minute apart, the same load gave 1.08, and 1.05 with no homes.

| Part | Cores |
|---|---|
| Waking, switching, leaving idle and `epoll_wait` | 0.80 |
| The library, nearly all in misses | 0.56 |
| TCP, for the 22% of messages that are on young or quiet connections | 0.37 |
| The program | 0.32 |
| The agent | 0.23 |
| Opening and closing connections | 0.20 |
| Bells, and the calls for a slot | 0.13 |

With no transport and no agent, 1.32 cores would remain, so the bound is 2.9. The goal allows the other four rows 0.8 cores, and they take 1.3.
The next step would be for two processes that share a channel to take a slot with no agent. That needs another proof of a pair.

p99 is 4.5 times TCP's, and 3.2 times with no homes. The goal of 1.0 is missed. With homes the median is twice TCP's too, so part of it is queueing there. The rest was not traced.

Larkspur with 110 VMs gave 1.88 against the old design's 1.71, and with 250 VMs 1.28, in one round each. The goals are 2.8 and 2.5. Both were measured 15 to 25 s after a cold start, when the larger was still
pairing 1,100 rare connections a second, for about 0.35 of its 2.1 cores.
