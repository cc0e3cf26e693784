# Cold turns

## The problem

In `nearwire bench dense`, 400 processes each wake every 5 ms, for one message. The library took 0.83 cores there, or 11 µs a turn, where a warm turn takes well under one.
Its samples lay on about 35 single instructions, each the first to touch some line or page.

The figures are from 8 cores of a KVM guest whose other 24 cores were busy. A small program with 400 sleeping processes touched 16 lines after each sleep:

| Where the lines lie | One after another, in µs | Prefetched together | Only their pages prefetched |
|---|---|---|---|
| One huge page | 3.1 | 1.2 | 3.0 |
| Neighbouring pages | 5.0 | 1.7 | 3.2 |
| 32 KiB apart | 8.1 | 2.5 | 3.7 |
| 16 MiB apart, as channels are | 12.2 | 2.8 | 3.8 |

## The bound

| Cores at 3,200 requests a second, with no homes, one run | TCP | Nearwire before |
|---|---|---|
| Waking, switching and leaving idle | 1.14 | 1.18 |
| `epoll_wait` | 0.25 | 0.26 |
| The program and libc | 0.66 | 0.55 |
| Opening and closing connections, and other calls | 0.33 | 0.48 |
| TCP's reads and writes | 1.72 | 0.69 |
| Bells | | 0.10 |
| The library | | 0.83 |
| The agent | | 0.38 |

The first four rows are 58% of TCP's cost, and a transport does not change them. So **with a free transport and no agent, the gain on that machine would be about 1.7 to 1.8.**
Going further needs fewer turns, which means making messages wait. [An earlier bound](a-wait-costs-what-is-ready.md) of 2.9 came from one lucky run.

## Options

| Option | What became of it |
|---|---|
| [Prefetch nine lines after the sleep](alternatives/cold-turns.patch) | Tried earlier, and dropped. It first had to miss the stack and the pointers to those lines, and it also ran in busy loops |
| A huge page for the guest's state | Not built. It saves 38% in the table, and costs 2 MiB a process |
| One doorbell page for each reader | Not built. After the change below, all first touches of a channel's pages take 0.05 cores, or 1.3%, and the bytes would still need that walk |
| **Gather the addresses before a long sleep, and fetch them in stages after it** | Chosen |

The first stage follows the `syscall` instruction, and uses only registers: both stacks and the thread's record. The second has the set, the tables, the turn's code and whatever the top of the program's stack points to.
The third has the channel that rang, and the fourth its socket. A write to a quiet socket does the last two in its upkeep. The linker lays the turn's code and variables side by side.

**By themselves the prefetches save 2 to 6% of the host's CPU time.** Two builds ran side by side, on 4 cores each with half of the dense host, and took 1.75, 2.05, 1.86 and 1.86 cores against 1.87, 2.09, 1.92 and 1.97.
Larkspur with 40 VMs gained 4 and 7% at 40% load, in turns, and 0 and -3% at 10%. In both rounds at 40% its overall p99 was far worse, at 11 and 32 ms against 2.4 and 2.7, though the median turn's was better.
Three more rounds gave 1.5 to 1.8 ms against 2.1 to 14, so we took that for a stall of the machine. The layout was not timed alone.

**Wrong guess.** That the library's time would halve. It fell by about a seventh. Prefetches that miss the TLB still stall the core, and a fifth of that time is the first walk after a switch and the copy, which TCP pays too.

## What is left

The direct path has the same misses. With 110 VMs of 24 workers, the library has 9.6% of the samples, of which libc and the program would have had 4.2. Its limit on instructions leaves no room for a prefetch.
That host's peak was 1.03, 0.82, 0.92 and 0.81 of TCP's in four runs, while TCP against itself gave 1.11 and 0.80. So it is probably still slower than TCP.

## Attempts to break it

A model that did not write it found no fault. Dynamic, static, ASan and TSan programs slept in `epoll_wait` in coroutines between guard pages, at 128 offsets, and in handlers on alternate stacks, with and without `SS_AUTODISARM`.
They took backtraces and long jumps out of `epoll_wait`, `read` and `poll`. All but the TSan one cancelled 150 threads in those calls, whose destructors checked the saved registers. A Go program grew its stacks between sleeps.
A coroutine that waits so needs about 2.1 KiB of stack, and 0.4.0 needs exactly as much.
