# Hand-back: returning unread ring bytes to the kernel

## The problem

A socket with unread bytes in its ring can pass to code that cannot see the ring. The bytes must then be at the
front of the kernel's receive queue, in the same socket, since other descriptors and epoll sets refer to it. The
design had shown that `TCP_REPAIR` can do this in place behind an nftables drop. What remained was every state a
socket can be in, the agent's death, and the time it takes.

## What is done

Guard the flow, read the socket's state, disconnect it in repair mode, connect it again with the receive sequence
set back, refill both queues, lift the guard. What repair mode cannot set is delivered again as a made-up segment
over the VM's loopback interface: a received FIN, the acknowledgement of our own FIN, a reset, an urgent byte.

- The receive queue is read, not peeked, because a peek stops at an urgent byte.
- A closed socket is rebuilt towards port 9 and then reset. Its own 4-tuple may be in TIME_WAIT or in use again,
  and `getpeername` fails on it either way.
- The guard is a table with the `owner` flag, so it goes when its netlink socket does. No clean-up code has to run
  after a kill.
- A socket that has been taken apart cannot send a reset, so an idle peer would wait for ever if the agent died
  just then. The agent writes a note first. Its successor sends the peer a SYN, the peer answers with a challenge
  acknowledgement, and the VM's kernel, having no such socket, resets it. In each of 30 rounds the test kills the worker at a
  random point up to 3 ms after the disconnect.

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

## Left as it is

Repair mode belongs to the socket, not to the caller. A program that races the agent can use its own socket's
repair options for those few milliseconds, or afterwards if the agent dies there, and so forge TCP state inside its
own VM. The same holds for any in-place repair.
