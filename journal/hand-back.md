# Hand-back: returning unread ring bytes to the kernel

**This design has been replaced** by [the recall](recall.md).

Partly superseded. [Parcels](parcels.md) have made a hand-back rare, and [a later entry](hand-back-surroundings.md) replaces what is said
here of waiting, `pidfd_getfd` and repair mode.

## The problem

A socket with unread bytes in its ring can pass to code that cannot see the ring. The bytes must then be at the
front of the kernel's receive queue, in the same socket, since other descriptors and epoll sets refer to it. The
design had shown that `TCP_REPAIR` can do this in place behind an nftables drop. What remained was every state a
socket can be in, the agent's death, and the time it takes.

## What is done

Guard the flow, read the socket's state, disconnect it in repair mode, connect it again with the receive sequence
set back, refill both queues, lift the guard. What repair mode cannot set is delivered again as a made-up segment
over the VM's loopback interface: a received FIN, the acknowledgement of our own FIN, a reset, an urgent byte.

- A peek stops at an urgent byte, so what lies before one is read out of the queue.
- A closed socket is rebuilt towards port 9 and then reset. Its own 4-tuple may be in TIME_WAIT or in use again,
  and `getpeername` fails on it either way.
- A socket that has been taken apart cannot send a reset. Where one is due, the agent sends the peer a SYN, the peer answers with
  a challenge acknowledgement, and the VM's kernel, having no such socket, resets it.
- The agent's death at any step is survived: [a hand-back that outlives its agent](hand-back-take-over.md).

## Packets that are already past the guard

A packet can have passed the hook on another core as the rule is committed. If it is queued and acknowledged
after the state was read, its bytes are lost.

| Option | 100 B | 256 KiB | 4 MiB |
|---|---|---|---|
| Wait for an RCU grace period with `membarrier` (bac8308) | 35 ms | 35 ms | 34 ms |
| Do not wait; make such a packet harmless (bab0c10, kept) | 4.4 ms | 5.0 ms | 8.6 ms |

These are medians of 41 requests, back to back, from `sockets_measure`, at a load average of about 50 on 32 cores.

The guard also drops what the socket sends. So a late packet's acknowledgement never leaves, and forgetting the
packet is the same as losing it. The state is read again until the counters stand still. One case remains: an old
retransmission that lands inside the rewound sequence range while the queue is refilled. The queue's end is checked
afterwards, and a mismatch resets the connection. That did not happen in 2,400 hand-backs beside a peer that echoes
at full speed (`NEARWIRE_HAND_BACKS=100 sockets_test`, four runs), and no byte was wrong.

The design's 0.7 ms for 256 KiB is missed. Under `strace`, each of the two nftables commits took 1 to 2 ms.
Closing the netlink socket takes another 35 to 55 ms, which is why the guest gets its answer before that.

## What went wrong

- **Socket inodes are recycled with their old times.** The counters restart at a hand-back, and the differences are
  kept in the inode's times. The first marker was a constant in the nanoseconds field. In 2 of 6 test cases the
  *peer*, which had never been handed back, showed 13 or 12 bytes sent where it had sent 7: it had inherited the
  times of a closed socket. The marker is now derived from the inode's number.
- **The receive buffer doubled each time.** It was left large enough for the queue plus the promised window. A
  larger buffer let the peer queue more, and the fourth hand-back on one connection passed the 64 MiB limit. Growth
  is now bounded.
- **A writer asleep in `poll` was never woken.** If it polled in the middle of the rebuild, the kernel's "wake me
  when there is room" flag stayed clear. The differential suite found it. The rebuild now ends with a poll.

## Resets of healthy connections

Release 0.1.0 reset the connection in four cases where nothing was wrong with it.

| Case | Options | Kept |
|---|---|---|
| No agent within 5 s | Wait without end, or longer | Two minutes, counted in tries so that a paused VM spends none. A VM can move to a host that has no agent, and there an endless wait would hang `exec`. An agent that is there but stopped is waited for without end |
| The agent dies with the request read and not begun | Compare the socket's counters before and after, or have the agent leave a mark | A mark, made before the socket is touched: at first the memfd's offset, which the guest shares, and now the stamp below. Counters cannot tell an untouched socket that has taken no byte from one that is rebuilt and not yet rebased, and asking again would then repeat bytes. 0.1.0's agent moves the offset as it measures the file, so the guest still looks at that too |
| More unread bytes than `RLIMIT_FSIZE` | Send the bytes over the connection, or have the agent grow the memfd | The agent grows it. The limit does not apply to shrinking a file or storing to its mapping, and no thread of the agent has to wait for a guest's data |
| Another thread asleep in `splice` | Copy through a second pipe, guess how much the socket will take, or set `SO_SNDTIMEO` to one tick around the call | The timeout, under the socket's lock; the waiting is done in `poll`. Setting `O_NONBLOCK` instead would reach other threads' reads |

The list of differences also named a send that began before the move to rings. That was wrong: such a send keeps the
incoming ring unarmed, and its new case passed on the old code. On the new code the case hung, even on TCP. Long writes had
just been cut into steps, and a step had no descriptor once another thread had closed it or given it to stdio. Any call under
way now keeps a copy of the descriptor.

## A holder that is killed meanwhile

A child that was killed while it waited left its request with the agent, and its parent went on reading the shared residue: "hello"
came twice. An independent check found it, in 0.1.0 too. Resetting the connection would have been safe, and would have cost a healthy
one for every timeout that kills a subprocess. Instead the agent stamps the socket's inode, checks that its caller is still there, and
stamps it again when it is done. Whoever takes the dead process's turn reads the stamp: unchanged, and the request will be dropped; busy,
and it waits for the next. So a paused agent that has not begun delays nobody.
`tests/programs/test_hand_back.py` kills 50 children at moments 0.2 ms apart. A killed vfork child also held its parent's locks, which
the parent now frees. The first fix still repeated bytes when the next holder was itself the child of a vfork: it read the stamp
through the parent's descriptor, which it had closed.

## `pidfd_getfd`

The holder makes no call, so nothing of the guest's runs there. A signal to it would interrupt its calls, and kill a holder
that lacks the library. For the agent to take the bytes out of the ring itself, it would have to fence off a reader that may be
running. So the taker tells the agent, which seals the holder's channels and asks it to hand back. The socket has linger {1,0}
for as long as bytes are unread, and the taker waits for that to end. If it has not within a second, the call fails with
`EBUSY`: an error in place of a stream with a gap. The agent remembers the socket's cookie, for a holder that has no session yet.

This was weighed again, by argument, and left. Waiting without limit would hang the taker on a holder that is stopped or idle, which
is the usual state of one that a debugger or a checkpointer takes from. The agent could read a sealed ring, but the read position
is in the holder's private memory, and so is a residue. Making it a word that both contend for would put a compare-and-swap in every
read, for a call that needs the right to trace the holder.

## Left as it is

Repair mode belongs to the socket, not to the caller. A program that races the agent can use its own socket's
repair options for those few milliseconds, or until the next agent if this one dies there, and so forge TCP state inside its
own VM. The same holds for any in-place repair.
