# Capture by a tap in the guest

## The problem

Rings make no packets. A model that played a platform operator gave the loss of tcpdump as one of its reasons to turn 0.5.0 down.
A capture must leave the connection on its path, give tshark exactly the bytes that were sent, never stall a program, and cost nothing while it is off.

## The options

Only the last was built. The others were ruled out by reading.

| Option | Why not |
|---|---|
| Read the channel from outside | A reader frees a record as it reads it, and the next write takes the same chunk. Holding chunks back would make writers spill |
| Copy each ring record in the guest, and merge TCP's bytes from a packet socket | A stream alternates between the two, and a recall sends ring bytes again. Placing each segment would need the ring's count at that moment |
| Uprobes on the library | They patch a file that every container on the machine maps, and the library already has to defend itself against them |
| A datagram to the command for each call | A Unix socket queues few datagrams, and the guest would need one more lasting descriptor |
| **Record each call above the choice of path** | Chosen |

## The design

The command posts a notice in each process's mailbox. The guest makes a memfd, and rewrites its sockets' descriptor words to say "slow", as those of duplicated descriptors always do.
The slow path records each read and write once it has its result. So the stream is whole through spills, recalls and migrations, the short and direct paths have no new instruction,
and the agent and the channel's layout know nothing of it.

- **A first plan changed the socket's own path.** Epoll reads that to learn whether the kernel tells all, so the capture would have changed how programs wait. Only the word changes now.
- **Each record has its addresses and cookie.** That takes three system calls, but a dropped record leaves nothing to repair. Its offset shows the gap.
- **A forked child makes its own tap.** Sharing the parent's would miss less, but a child that gives up its rights could then read its parent's connections.
- **A tap has a lease,** which the command renews. So a killed command leaves nothing behind.
- **The command fills the tap's pages,** so that they are not charged to a container near its limit.

## The format

Of Debian 12's libraries for C, libpcap cannot write pcapng, and DPDK's needs its whole runtime. libwiretap can, but it brings GLib and GnuTLS, and is under the GPL.
So it is linked to one small program of its own, `nearwire-pcapng`, which reads packets from a pipe.

## What remains

A new program's first bytes are missed until the command has found its mailbox. The agent could post the notice as a session begins, at the price of knowing about captures.
VMs under QEMU cannot be captured.
