# Counting the TCP that Nearwire does not carry

## The problem

`status` took both of its byte counts from the library. A VM that sent 500 MiB from a program without the library, and 28 MiB on rings,
showed 100%. An operator needs the share of all traffic, and for the rest, whether anything can be done: is the peer on this host, and
why is it on TCP? `assess` needs the same figures on a host that has no library at all. So they have to come from the kernel.

## Options

| Source | Gives | Cost | Verdict |
|---|---|---|---|
| A sock_diag dump with `tcp_info` | Exact bytes and the peer, for open connections | 0.55 ms for each namespace, since it walks all 524,288 buckets of the shared table, and about 2 µs a socket | Used |
| sock_diag's notices of closing sockets | The same for closed connections, which would make the count exact | A connection with one exchange went from 62 to 73 µs, the medians of twelve alternating rounds each in two runs. Reading a notice takes 1.3 µs more | Rejected. The code is in [alternatives/close-notices](alternatives/close-notices) |
| The namespace's IP and TCP counters | All bytes, but with headers, mixed with UDP, and with no peer | Three small files in `/proc` | Used for what the dump misses |
| Interface counters | As above, with even less to tell TCP from the rest | | Not needed |
| BPF, or nftables counters | Exact | Work for every packet or close, and the daemon had just shed libbpf | Not built |

The notices looked best until they were timed. Each closing socket is handed to a work queue, which adds 18% to a short connection,
and those are meant to cost nothing. As we read the kernel, it also keeps one set of listeners for all namespaces, so the host's own
sockets would pay too. Listening only while few connections close would have needed the estimate anyway.

## What was built

A reading takes the namespace's counters and then the dump. Open connections are exact, and each is put down to a cause. What the counters
have beyond them is `unseen`. The counters count a packet before segmentation offload splits it, so taking off 52 bytes a packet (72 for IPv6) and 8
more for a SYN leaves the payload. For 300 connections of 500 bytes the estimate is within 2%, on either IP version. UDP is left out exactly when no
TCP connection closed in the same interval, and otherwise in proportion to the number of packets. Without TCP timestamps the estimate is
12 bytes a packet too low.

The dump comes a moment after the counters, so a busy connection is always a little ahead of them. That lead is carried to the next reading.
Otherwise it would come back as unseen bytes when the traffic stops.

A dump takes each socket's lock, which a VM can hold for ever, so readings run off the main thread, one at a time for each VM. A VM whose
counters show no new TCP segment is not dumped.

That is not enough before Linux 6.9, where a stuck dump also holds sock_diag's one mutex, and with it every lookup and reset on the machine. Our
first meter would have let any VM with a slow page do that within 10 s. On those kernels the agent now reads only the counters by itself, and dumps
when an operator asks or has turned on metrics. More bytes are then unseen, but none is missed.

## Cost

One round over 40 VMs and 24,000 sockets that had all sent something since the last, as the mean of ten. A round is made every 10 s.
It was measured once, on a busy machine.

| The connections are | The agent's CPU time | Of that, on its main thread |
|---|---|---|
| On rings | 20 ms | 3 ms |
| On TCP, without the library | 74 ms | 7 ms |
| On TCP, with the library, on a drained host | 217 ms | 147 ms |

In the last row the agent asked `/proc` for each socket's inode, to match the guests' records with the kernel's. Since then a record
carries the socket's cookie, and the VMs are read one at a time. At 100,000 sockets the rounds still took 0.16 cores, and with 40 idle VMs
0.3% of one. So unasked readings now get a 300th of a core at most, and a VM that had sent nothing is read every 40 s. The idle worker then took 0.09%.

## Reasons

"Peer is on another host, lacks Nearwire or has not offered" named three causes with three cures. The agent now finds the other end in
the peer's VM and gives that end's reason. Two of our first reasons were wrong. Bytes of a plain connection that was found half closed were
put down to "closing", 471 MiB of them, and are now `unseen`. A service with `RestrictAddressFamilies` has the library but cannot call the
agent, so that reason now says both. Telling those two apart would take a search of `/proc`.

## assess

It reads every namespace ten times a second, and calls a connection fit for rings if it finds both ends in VMs and the connection carried
8 segments or 64 KiB. In the lab, with long local, short local and remote connections at fixed rates, it foretold 54.5% of the bytes in each of three runs. Rings then
carried 54.5%, 54.5% and 54.6%. It does not look for programs that cannot use rings, so it is an upper bound.

## Reference: the totals

These are the present rules in full. The manual has the common cases.

| In `status` | In its JSON | Meaning |
|---|---|---|
| ON RINGS, MEMORY | `shm_connections`, `shm_memory_bytes` | Connections on rings now, and their memory |
| RING BYTES | `shm_bytes` | Bytes written to rings |
| LOCAL TCP | `local_tcp_bytes` | Bytes sent over TCP to a registered VM on this host |
| REMOTE | `remote_tcp_bytes` | Bytes sent to anything else, including an unregistered container |
| UNSEEN | `unseen_tcp_bytes` | An estimate for connections that closed before the agent looked at them, and for all until a new agent's first look |
| | `tcp_bytes` | The part of those three that programs under Nearwire wrote |
| SPUN | `spin_nanoseconds` | CPU time that programs spent spinning while they waited |
| | `paired_connections` | Times that a connection was given rings |

The totals survive migrations and the agent's restarts. They miss the last bytes of a program that ends while no agent runs.

The agent looks at connections for each command, and about every 10 s. Before Linux 6.9 one stuck program can make a look
hold up crash reports, so there the regular looks happen only if `metrics.listen` is set.
On a host with over 32,768 sockets, `status` does not wait for a look, so its bytes on TCP may be minutes old.
