# A killed writer's ring bytes did not reach the socket's next holder

**Found by.** [An older script](doubt_drops_dead_peers_bytes.md), when it first ran against [the recall](../recall.md).

**How it showed.** A server was killed after its last words. The client handed the socket to a command, which got an error and no bytes.

**Cause.** A recall sends on the writer's socket, which went with the writer. Only the process that has the ring can still read those bytes.

**Fix.** We had believed that only repair mode can put bytes into a closed socket. But that connection is over, so the socket is free for another, and a reset leaves a socket's queue alone.
Before the socket changes hands, the reader's guest has it dial a listener of its own, which sends the ring's bytes and resets it. It then is as it was, closed and with an error, but has the bytes.
The guest takes that error if it stands for a FIN. A forked child that finds such a socket signals its parent to do this. It needs no agent and no privilege, and no living connection is touched.

| Other option | Why not |
|---|---|
| The child or the next program maps the dead writer's channel | The pool has other connections' bytes, and a program outside Nearwire would still get none |
| A pipe or a Unix socket in the descriptor's place | Each holder needs its own, and sees that it is no TCP socket. Release 0.5.0 had those, and several faults for them |
| The socket connects to itself | It needs no descriptor, but can then only end with a FIN, which hides any error that should follow the bytes |
| The agent refills it in repair mode | That is the hand-back again, and it needs an agent |

The socket is closed afterwards, so `getpeername` fails as after any reset, and never names the listener. A holder outside Nearwire sees another port in `getsockname`.
The holder still gets an error in place of the bytes if an unprivileged reader's [VM cannot dial itself](unprivileged_reader_needs_loopback.md).
If the process with the ring is killed, [the agent does the same](killed_readers_ring_misses_its_child.md).

The first version missed a child that forks and then executes. It marked the socket as handed on before it looked for its parent, and took that mark for the parent's own `exec`. The generated sequences found that.

**Test.** `tests/bugs/fork_and_exec/killed_writers_bytes_miss_next_holder.py`, and `tests/chaos/test_second_errors.py`.
