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

## Reference: what a capture holds

These are the present rules in full. The manual has the common cases.

Bytes on rings make no packets, so tcpdump does not see them. `nearwire capture` writes a VM's TCP traffic as pcapng, and leaves each connection on its path. It needs root.

```
$ nearwire capture db --port 6379 -w db.pcapng
Capturing db. Processes under Nearwire so far: 1
^C1843200 bytes captured, 0 bytes dropped, 50 connections
$ nearwire capture db --seconds 10 -w - | tshark -r -
```

It records each read and write of the VM's programs under Nearwire, whether a ring or TCP carries it. So a stream stays whole when its connection changes paths.

- **The packets are made up.** Their addresses, ports, bytes and times are real. Their handshakes and sequence numbers are not, and there are no FINs, resets or retransmissions.
- **A program never waits for the capture.** Each process buffers 4 MiB. What does not fit is dropped, is counted, and shows in Wireshark as a segment that was not captured. So do bytes that a program moves by `splice`.
- **A new program is found within about 0.1 s of its first write,** or 0.5 s in a VM with very many. Its earlier bytes are missing, and are not counted. A forked child of a captured process is recorded from its start, if it lives that long.
- Each read and write of the VM makes three more system calls and one more copy while the capture runs. If you kill the capture, that stops within about 15 s.

To see real packets, or to capture a VM under QEMU, [send its traffic to TCP](../docs/operations.md#sending-traffic-to-tcp) and use tcpdump.
Use tcpdump too for a program that is not under Nearwire, has a seccomp filter of its own or uses io_uring.
