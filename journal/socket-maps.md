# Sockets whose bytes another party handles

## The problem

Tracers and sidecar accelerators put other programs' sockets into a BPF map, whose programs may redirect, push, pop, cork or drop
bytes. Release 0.4.0 noticed only a map that the program filled itself. A model that tested it beside a host's map found three faults.

| The map | What happened |
|---|---|
| Redirects each send to the local peer | 20 of 23 streams were reordered on Linux 6.1, with no error |
| Adds a header line of 70 bytes | nginx answered 400 on 112 and 190 of 2,400 connections, and nine requests in ten went round the tracer |
| Redirects, beside a hand-back | A client read its own request |

The first two have one cause. A ring opens when the writer's count of TCP bytes equals the reader's, and beside such a map the
counts can meet while bytes are still in the kernel. The third has another: a hand-back's `connect` runs the cgroup's hook again,
and its refill is a `send`, which the map's program gets.

## Telling that a socket is in a map

| Way | Verdict |
|---|---|
| Pair nothing in a cgroup with a sockops program while any sk_msg program is loaded | Not built. Hosts that run Cilium would lose their rings, and it misses a map that is filled from outside |
| Read `sk_user_data` in the program that proves a pair | Not built. It needs the kernel's type information and the GPL, and only the agent can ask. So a later map needs a sweep, which leaves a window |
| sock_diag, or a socket option | Neither shows a map |
| Put every socket in a map of our own, so that others get `EBUSY` | Not built. It breaks the tracer, and slows TCP |
| `recvmsg` of no bytes with `MSG_OOB` | Chosen |

A map replaces the socket's `recvmsg`, and both replacements in `net/ipv4/tcp_bpf.c` begin with `if (!len) return 0`. TCP's own gives
`EINVAL`. We read that in 6.1.197, 6.12.124 and later patches to the file, and the tests show it on 6.1 and 7.3. It takes 0.3 µs
and no privilege, so the guest asks, and the agent does nothing more for a pair than before. An older source lacks the line, which as we recall
came as a fix in March 2023 and went to the stable kernels. It gives `EAGAIN`, which also counts as yes, unless the socket's own queue has bytes.
It also spins in any read of no bytes if the socket is shut and its map holds some. We have read that source, and not run it.

A map with no program counts too, since another map's program can send bytes to its sockets.

## A map that comes after pairing

Looking once at the offer leaves every later map. Looking every few milliseconds leaves a window. But a map acts only on bytes that go
through the kernel, so a false count needs a kernel call. An end that has made one confirms its count before a ring opens on it again:

| End | It checks that |
|---|---|
| Writer | The kernel's count of bytes to send is its own, and the socket is in no map |
| Reader | Its count is the writer's and the kernel's, nothing is readable, and the socket is in no map |

`tests/model/rerouting.pml` lets maps come and go at any step, and finds an overtaking if any look at the writer's map or at a count or queue is left out.
The short path reads one flag in place of another. A reader that is behind sees so in shared memory, asks the kernel nothing, and no longer arms its ring in vain.

**Wrong guesses.**

- We first thought the question about the map enough. It is not, if the map has gone again: the counts stay false. The kernel's counters cover that.
- We then thought the counters enough, and the first model agreed, since its map either added bytes or diverted them. One that does both by equal amounts passes the counters.
  If such a map also lets go of the socket before the writer's next look, nothing shows it. The model states that as its one assumption, and a planted bug shows that it is needed.
- We took it that a reader asleep on its ring hears of bytes in the kernel. It hears only of errors and hang-ups. So the writer also asks about the map
  after each write to the kernel, or bytes that a tracer had added could wait for ever.
- `FIONREAD` is no guide in a map. 6.1 leaves out the map's queue, and some later kernels leave out the socket's own. A read that goes on from the ring into the kernel polls as well.

Rings that never close would go round a new map for ever, with the right bytes. So every 16th upkeep asks too, which is every 64 ms on a busy socket.
For the programs, the map has then come that much later. [A later entry](breaking-maps-and-backstop.md) has what that meant for quiet sockets, and for a third socket's bytes.

## Hand-backs

A socket that is in a map is left alone, since the map may hold bytes for it. A program under Nearwire gets its unread bytes in a parcel, and any other gets an error.

The harder case is a hook that came after the connection, or that passed it over then. It shows only after the `connect`, when the socket is in pieces.

| Way | Verdict |
|---|---|
| Refill the queues with made-up segments, and stay in the map | Not built. The send queue cannot be refilled so. And once both ends are in the map, redirected bytes overtake those that were handed back |
| Hold a map of our own during the `connect` | Not built. Only an established socket can enter one, and a half-closed one needs hand-backs most |
| Decline whenever a hook of the cgroup uses a socket map | A hook that wants few sockets would cost all the others their hand-backs. It is what is left where the next is refused |
| Delete the entry that the `connect` has caused | Chosen. The socket is then as it would be on plain TCP |

Only a map's owner knows how its keys are made, so an iterator, `map_keys.bpf.c`, finds the key by the socket's cookie. It is loaded only on a machine that has a socket map.
The kernel of our test machine refuses iterators, so that path has run only on Debian's 6.1, under emulation. If the entry cannot be deleted, the connection is reset.
A read on a disconnected socket in a map slept for ever, which our first failing run showed, so the agent shuts such a socket too.

One window was left. If the peer is in the map and redirects bytes between the agent's last poll and its deletion, which is the next call, the kernel drops them with the entry.
[A later entry](added-and-dropped-bytes.md) makes that an error, and tries a rewriter that adds bytes.

## The rest of the kind

| Party | What keeps the bytes right |
|---|---|
| A connection-tracking helper, such as FTP's, which changes lengths under translation | The agent refuses the offer, from the entries that it had looked up anyway. A helper is chosen at the first packet |
| A rewriter that conntrack does not know, and that removes bytes | The counts never meet |
| One that adds bytes | A reader that has had more than was written bars its socket. It could miss that only by draining its queue at exactly the writer's count, with the added bytes still on their way |
| Socket filters, and programs on cgroups, links or the firewall that drop or trim packets | TCP sends those bytes again, so no count changes |
| An upper layer, such as kernel TLS | It is looked for when the socket takes a slot, and only a holder can add one later |

## Cost

An offer costs its guest one more system call, and each end makes seven when its rings first open, about 2.5 µs. Each write that spills costs one, and the
return to the ring costs the writer four and the reader three.

These are milliseconds of CPU time at both ends, in seven alternating runs against 0.4.0 on a busy machine: the median, and the range.

| Load | 0.4.0 | Now |
|---|---|---|
| 300,000 exchanges of 64 bytes | 679 (261 to 731) | 658 (272 to 746) |
| 300 MiB in writes of 4 KiB, to a reader of 256 bytes at a time, so that the writer spills | 1,559 (1,447 to 1,650) | 1,646 (1,455 to 1,834) |
| 400 bursts of 3 MiB, each with an answer | 458 (416 to 596) | 499 (301 to 648) |

The noise is larger than the differences. By the calls' own times, the second row should lose 23 ms.

The program that reads sequence numbers was assembled by hand, once for each IP version. It is now one C program, which libbpf loads.
