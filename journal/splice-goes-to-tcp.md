# A spliced socket stays on TCP

This replaces [splice.md](splice.md).

## The problem

The guest imitated `splice` with `write`, `read` and `vmsplice`. Testers found five ways in which that differs from the
kernel: packets, the number of slots that bytes take, a sleep on the program's own pipe, bytes that two holders both got,
and bytes that left the pipe and were then not sent.

## What we chose

The first valid splice pins the socket. Once the kernel has all its bytes, the program's call is made unchanged. Unread
ring bytes must still reach the pipe:

| Way | Outcome |
|---|---|
| A hand-back | A trial reset the connection when the agent was frozen. It is now used only if no descriptor is free |
| `vmsplice` of the saved bytes | Not built. Each page takes a slot, so 64 KiB may not fit an empty pipe |
| **A Unix socket pair, and the kernel's splice from that** | It makes no packets, uses large slots, and gives the kernel's own errors |

`recvmmsg`, `sendmmsg`, `MSG_ZEROCOPY`, `TCP_INQ`, negative timeouts and `MSG_PEEK | MSG_WAITALL` were to be pinned too.
But a pin must work with no agent, so each needed right code for unread ring bytes in any case. With that code, a pin
would have added nothing, and gRPC keeps its rings. A send with a control message does pin.

## What it costs

HAProxy with its `splice` options, and Go's `io.Copy` between two sockets, use TCP. Small spliced messages had run at 10
times TCP's speed.

## Tests that changed

All still check every byte and error.

- `Splice.FromAPipe` and `Splice.ToAPipe` no longer ask for rings afterwards.
- `test_a_spliced_socket_takes_tcp` and the benchmark's stream through a splicing HAProxy expect TCP.
  `test_haproxy[splice]` and the benchmark's sweep of splices no longer check the path.
- Generated sequences ask for no return to rings after a splice, and leave later sends out of their share on rings. For a
  while we made their splices rarer instead. That changed a fault test's workload, and was undone.
- The soak of hand-overs asked for 5% of its bytes on rings. Its sockets are spliced or change hands early, and its 6 MiB
  messages spill, so it now has under 1%. It asks that a tenth of its ends have read from rings, and a quarter with `--late`.
  We measured 27% and 72%. For a while we also made its splices rarer. That changed a fault test's workload, and was undone.
