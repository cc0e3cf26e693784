# Who pays for a ring, and how large a pool should be

This supersedes "Shrinking" in [memory-budget.md](memory-budget.md). The rule for sharing the budget between VMs stands.

## The problem

Release 0.2.0 broke programs that worked on TCP. In a 48 MiB memory cgroup a writer was killed, because a shared page is charged to
whoever touches it first and cannot be refused with `EAGAIN`. A reader with 91 MiB unread was killed when a seal copied it all. Each
channel took 8 MiB of address space, so 30 peers exhausted a `ulimit -v` of 256 MiB, and `mlockall` filled every channel.

## Who is charged

| Option | What became of it |
|---|---|
| The writer, as before, with a bound | Not built. The bytes wait for the reader, and a writer near its limit still dies in a page fault |
| The reader, as for a receive queue | Not possible. The writer touches the page first |
| **The agent, which fills each block before it grants it** | Chosen. The host's budget bounds it, and no writer waits for a new page. The first 64 KiB of a pool stay lazy, so that an idle channel costs one page |

Unread bytes still become the reader's own at an `exec` and in a real migration. So the pools of one cgroup's processes stop at a quarter
of its limit, and the rest goes to TCP, where the kernel's rules apply. A seal no longer copies: the socket drains its ring in place.

In the 48 MiB cgroup, with 88 MiB unread on 128 connections and then a migration, the reader's peak is now 13 MiB. On TCP it is 8.

## Address space

| Option | What became of it |
|---|---|
| Small channels for a process that has a limit, and a new channel when one is outgrown | Not built. Moving connections is a stall, just when the load rises. It also misses a limit that is set later |
| Catch `mlockall` and `setrlimit`, and leave the rings around them | Not built. It is a list of known dangers, and misses `prlimit` from outside |
| **Map only the start, and extend it in place** | Chosen. Threads read a channel with no lock, so it can never move. Each lies 16 MiB from the next, in a part of the address space that nothing uses, and `mremap` extends it |

The agent grants only what both sides say they have mapped. A guest maps four times the pool's size, so the pool can double twice without it.
A mapping is made as one page, unlocked and then extended, because after `mlockall(MCL_FUTURE)` a plain `mmap` would fill it.

A server under `mlockall` with 48 peers now has 0.4 MiB of shared memory resident. Two things went wrong on the way. ThreadSanitizer reserves
the quiet area, so there is a second choice below the kernel's own. And under a limit the first channels' growth took the whole allowance,
so growth now leaves a quarter of it.

## Filling blocks made the pools' size matter

Granted memory had always been about twice what was touched. Now all of it was resident. And the new writer asks early, from the pool's last
quarter, and never waits. Larkspur's peak went from 56 MiB to 220, against a goal of 96.

We first tried smaller steps and shorter holds, one run each on a busy machine.

| Growth, what is kept, and for how long | Shared memory |
|---|---|
| Double; twice the peak; 16 s | 217 MiB |
| The same, with blocks not filled | 128 MiB |
| A quarter; 1.5 times; 16 s | 161 MiB |
| A quarter; 1.5 times; 4 s | 148 MiB |
| A quarter; 1.34 times; 1 s | 114 MiB |

None reached the goal, since every pool grew to its worst burst. Little is in flight at any one moment, but 144 worst bursts add up. So the
question became how often a pool is short, not whether. Writers count shortages in the channel, and ask only when the count reaches a price that
the agent sets. Counting by messages would have woken the agent hundreds of times a second.

All but the last row are Larkspur's peak on a quiet 8-core KVM guest.

| Price | Shared memory | Bytes on rings | What was wrong |
|---|---|---|---|
| None (three rounds) | 220 MiB | 100% | |
| By the host's memory in use (three rounds) | 81 MiB | 98.6% | 160 services got the same 86 MiB, and spilled a seventh of their bytes |
| By the square of the pool's own size, counted for 1 s | 107 MiB | 99.4% | One burst paid the price, so pools grew and shrank by turns: 27% of the agent's time |
| **The same, with a count that fades by a quarter each second** | 93 MiB | 98.9% | That fell to 10% |
| The same, at 1.1 times TCP's peak (three rounds) | 80 to 86 MiB | 99.0% | |

The first price cost no speed: 0.99 to 1.21 times the requests per CPU-second of no price, in the same rounds.

Two more faults were found by other tests. A spill of 900 KB counted as one shortage, so a large write now counts by its size, and says how much
it lacked. And one VM that hoarded memory raised the price for all the others, so what a VM holds beyond a sixteenth of the budget is left out.

The chaos checker then found replies of 1 MiB with only 33 to 49% of their bytes on rings. Only the first spilled write of a reply was counted, since
the ring is closed for the rest. The count was linear in size against a square price. And a reply was often over before the agent read the first
request to grow. Now a whole burst counts, its part past 256 KiB by the square, and writers leave its size in the channel. That took Larkspur's
peak to 105 to 110 MiB in two rounds, so the price went up by two thirds. [The manual of 0.4.0](figures-of-earlier-releases.md) has later figures.

No grant can beat a burst on a new channel. 64 KiB is written in about 20 µs, and the agent needs several times that to wake. Such a burst spills.

## A sixteenth of the limit was more than the program had to spare

A chaos run set a program's `RLIMIT_AS` to 2 MiB above its size, and the program died of `bad_alloc`. Channels could take a sixteenth of the
whole limit, however little of it was left. In a test with 12 MiB to spare, one channel took 8 MiB. That run's record does not show
which allocation failed, so this cause is inferred.

| Option | What became of it |
|---|---|
| No rings under any limit | Not built. Services often have a generous one |
| **A quarter of what the program leaves unused** | Chosen. It reads `/proc/self/statm`, and only under a limit. By itself it fails a program that grows later |
| **Leave the channels when `mmap`, `mremap` or `brk` fails, and make the call again** | Chosen too. Descriptors are given back in the same way. The connections pair again if there is room |

A growing stack makes no call, and a channel with unread bytes stays mapped until they are read. Each channel's first 52 KiB are never unmapped,
since threads read them with no lock. The first rule is what bounds those three.

The two tests of memory cgroups also pass with cgroup v2, on Debian's Linux 6.1 under emulation. That was one run by hand.
