# Testing the claims

## The problem

[Tickets and claims](birth.md) and the desks had been tested only by their authors. The randomized tests also missed the new path: `chaos.mortals` and the generated sequences
use `NEARWIRE_EAGER`, and each of their processes is new, so none met a channel at a connection's birth. A model that had written none of the code read it for races, and tried to cross two connections and to lose a byte.
All runs were on a shared machine of 32 cores with a load of 70 to 200.

## What was found

| Fault | Found by |
|---|---|
| [A sibling joins its parent's slot, and the agent can then recall nothing](bugs/sibling_joins_parents_slot.md) | Reading. About 90,000 random conversations had missed it, since none had a parent that dials for a child with a desk |
| [A child that was forked before the slot resets the connection, and the peer reads a clean end](bugs/earlier_childs_reset_reads_as_end.md) | Reading a merge |
| [The hook makes the kernel refuse a negative length](bugs/tickets_refuse_negative_option_length.md) | 23,760 calls of `getsockopt`, with and without the programs, on two kernels |

## Crossing two connections

Each request had its connection's random tag and its number, and each answer a secret of the acceptor's. Two processes with four threads each dialled one with eight, for 1 to 12 requests.

| Attempt | Result |
|---|---|
| IPv4, IPv6, SYN cookies, and DNAT with random source ports | No wrong answer. 84 to 88% of the bytes used rings |
| One socket that disconnects and dials again | The same |
| Two processes that take turns on four source ports, with resets | The same |
| Fast Open, and a forking `socat` in between | No wrong answer. About 20% used rings |
| Twins: two pairs of namespaces with the same addresses, ports and SYN cookies, dialled back to back 3,000 times | Each ticket named its own peer |
| Simultaneous open, and a socket connected to itself | No ticket names a peer |
| A copy of a dialler in repair mode, with its numbers or one less, before and after the original has closed | The copy never gets a peer. With one less it spoils the entry, and the true acceptor has none either |

Losing 2% of the packets changed nothing. Duplicates were not tried, since this kernel has no `netem`. Tenants were only read: every way to a desk passes one comparison in `Meetings::introduce`.

## Losing a byte at a claim

The `brief` cases of `chaos.mortals` are new. Their processes have one conversation after another, with no `NEARWIRE_EAGER`. Around its first calls an end forks, executes, passes its socket, splices, aborts or is killed by a timer.
Meanwhile VMs migrate, and agents are killed, frozen and drained. A process whose connections are all brief keeps them on TCP, so every eighth conversation is long.

| Build | Conversations | Breaches | The outside soak |
|---|---|---|---|
| Claims alone | 99,000 | None | 6,584 ends and 7 GB, with no wrong byte. The second run had all 16 kinds of fault |
| With the quick close | 24,000 | None | 4,506 ends and 2.6 GB, mostly short, with no breach |
| A first build of the desks | 89,000 | None | 2,465 ends and 2.5 GB, with no wrong byte. Two readers stood still while their agent was away |
| Three later builds of the desks | 83,000 | None | 12,282 ends and 11.8 GB under all kinds of fault, with no wrong byte. Long partitions reset connections, and one error came after 3 s |

Only 7 to 27% of the conversations' bytes used rings, and about one in a hundred had an act on unread ring bytes.

A second tool made 2 to 14 random calls on both ends of a new connection, on TCP and under Nearwire: reads, writes, peeks, three kinds of epoll watch, shutdowns, lingers, urgent bytes, forks, passing and an outside reader.
Three of 3,630 sequences differed, each by an edge. About 95% of them had a slot.

## Wrong guesses

- A slot is now used again within microseconds, so a thread with a stale pointer might harm the next connection. Each such write is a seal or a wake-up, which only costs time.
- A dead worker leaves its channel in use, so a chunk that was freed twice would now mix two connections. A reader moves its position before it frees, so a death can only lose chunks.

## What was seen and left

- Twice the outside soak read a clean end from a peer that was killed on unread bytes, as its VM resumed from a pause. That is a fault of [the recall](recall.md), with or without claims. Its script is `death_after_pause_hides_unread_bytes`.
- With agents killed and frozen, about one in 200 peers of killed ends got a reset for an end of file. None had before [a fork marked its ends](bugs/forked_writers_death_reads_as_reset.md).
  With the agent at work and a load of 196, 92 of 92 such peers read their end of file, within about 20 ms.
- Three sequences had one more edge than TCP, in a watch for reading and writing, after a write of 20,000 bytes. Two of them were run again without desks, and differed there too. [The widening of the send buffer](bugs/widened_buffer_raises_an_edge.md) does that.
- With desks, connections that used Fast Open put 1% of their bytes on rings or less, against 65% before. They [get no tickets](rows-that-lose.md#fast-open).
- A dialler that has not signed is not entered, so it spoils no entry. By reasoning, that crosses no connections by chance, which would take 64 equal bits within a second.
  Root in a VM of the same tenant who guessed both first numbers beforehand could pass for such a dialler, as for one on another host.
