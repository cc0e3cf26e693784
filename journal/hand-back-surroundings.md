# A hand-back in hostile surroundings

**This design has been replaced** by [the recall](recall.md).

This adds to [hand-back](hand-back.md), and replaces what that entry says of waiting, `pidfd_getfd` and repair mode.

## The problem

A rebuild sends no packet, but it used the VM's network. It connected the socket again, which needs a route. It delivered a FIN or a reset
as a made-up segment, which needs `lo` and a firewall that lets it in. Each failed after the socket had been taken apart, and some left a
clean EOF where bytes were lost. Fast Open put the second `connect` off, and a holder could use repair mode while the agent had it on.

## What is done

| Need | Now |
|---|---|
| A route | Looked up first, with a datagram socket that has the same user, mark and device. With none, IPv4 connects as a transparent socket bound to a device that is up |
| `lo` and the firewall | If the made-up segment does not arrive, calls stand in for it: `SHUT_RD` for a FIN, `SOCK_DESTROY` for a reset |
| Fast Open | The peer's cookie is deleted, so that `connect` is not put off |
| Repair mode | The socket has a filter and a mark whose packets the guard drops. The agent checks afterwards that it is the connection it built, and resets it otherwise |
| Landlock, or a holder that has left the namespace | The guest connects to the agent, or hands back, before the call that confines it |
| A note | One object owns its file, and removes it on every way out. Notes of 0.2.0 open, and `tests/sockets/notes-0.2.0` has real ones |

Whatever cannot be rebuilt is refused before the socket is touched. The guest then leaves an error in the kernel's socket, which
every holder sees. The thread that needs a hand-back holds only that socket's turns, and waits for 5 s at most. It then marks the socket as
abandoned, so that no later agent revives it.

## Stream positions

The switch to rings compares the two kernels' byte counts, and took them to have begun at the handshake. A socket that `TCP_REPAIR` has
restored starts them at zero in mid-stream, and ring bytes could then overtake TCP's. A socket now takes a slot only if a guest saw it made
and its `SO_COOKIE` has not changed. A lock on the socket carries that proof through `exec` and passing. The cost is one `getsockopt`
at `accept`, and that a socket made outside Nearwire stays on TCP.

## What went wrong

The test that compares every option before and after found two that a rebuild changed. `TCP_QUEUE_SEQ` stayed readable, because the chosen
queue outlives repair mode. Binding an IPv6 socket to its own address set `IPV6_V6ONLY`.

## Left as it is

These fail visibly: an IPv6 socket with no route, a VM with every link down, and an urgent byte with `lo` down. A reset that was
restored without a packet reads as `ECONNABORTED`.

CRIU can dump and restore a process whose VM has departed, and the stream is whole. The restored connection stays on TCP. It cannot dump a
process that has a session, which a drain does not end. On Debian's 6.1 a dump on rings and one after a drain both fail with an error, and the stream goes on unharmed.
That refusal is the safe result on rings, where CRIU would copy a channel while the peer still writes to it.
