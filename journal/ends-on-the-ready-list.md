# Ends of file on the ready list

## The problem

The kernel reports events in the order in which they happened. Ring bytes have stamps, and the ready list is sorted by them. An end of file comes from the kernel with no time.
Release 0.5.0 sorted the program's array afterwards, by a stamp that a closing peer leaves. That gave three wrong orders:

- the sort was by insertion, and stopped after 16,384 steps;
- an array of one had nothing to sort, and the kernel was asked only at every second wait;
- a killed peer leaves no stamp.

`fs/eventpoll.c` has one queue, which a wake-up appends to and a level-triggered event joins again. The manual page promises only that waits go round all ready descriptors. Programs rely on more all the same, as Redis's own tests showed.

## What we chose

An end is listed at its own time, as bytes are. The ready list's merge sort then orders any number, and an array of any size takes the oldest. `end_order.cpp` is gone.

- A watch stays the guest's after its socket has left its slot, until its peer's end has been reported. The kernel would otherwise report that end itself, behind the list.
- An end that the guest absorbs needs no entry of the array. So the kernel is asked again while such ends fill its answers, as it is for bells. It loses its turn at an array of one only if it has used that entry.

| Other option | Why not |
|---|---|
| Sort the array in scratch memory | Not built. It cures only the large batch |
| Keep the kernel's surplus events for the next wait | Not built. Each would go stale at an `epoll_ctl`, a close or a fork |
| List the end at the peer's mark, with no event of the kernel's | Not built. The kernel's edge would follow, and have to be swallowed |

## Dating a killed peer's end

A connection on rings gets no segments, so the last one is as a rule the FIN. `tcpi_last_ack_recv` gives its age to a tick, which is 10 ms at most.
The guest takes the latest time that this allows. So no order that was right becomes wrong, and bytes that came within 20 ms of the FIN [may still go first](bugs/killed_peers_end_is_dated_coarsely.md).

| Other option | Why not |
|---|---|
| The earliest time that the tick allows | It would put the end before bytes that came just earlier |
| A receive timestamp | [Tried before](bugs/write_after_killed_peers_fin_reads_reset.md). A FIN has none |
| The time at which the agent hears of the death | Rejected at first, since it has no bound and needs an agent. [It is now used first](bugs/killed_peers_end_is_dated_coarsely.md), because a reset has no other date |
| A bell for each first write, so that the kernel's queue has the order | Not built. It is the system call that rings exist to save |

## What is left

Events of pipes, timers and connections on TCP have no time either. They follow the ready list, and have half of an array that is too small for all.
