# The recall

## The problem

In 0.5.0 unread ring bytes belonged to their reader. Whenever a socket could reach a reader without the ring (a fork, an `exec`, a passed descriptor,
a checkpoint, a death), those bytes had to be carried there. Each way had a mechanism of its own: saved bytes, parcels, wrappers, idle children that
inherited channels, the last byte, doubt, takers, and the hand-back, which rebuilt the socket in repair mode. Most known faults were meetings of two of those.

## The decision

The bytes belong to their writer until they are read. A writer's socket sends no byte and no FIN while its ring has unread bytes, and it sends those
again over TCP before it does anything else. A reader that knows nothing of rings can then get late bytes or an error, and never a gap.
[The agent's part](the-agents-recall.md) and [the model](recall-model.md) have entries of their own.

| Question | Choice | Why |
|---|---|---|
| What keeps a killed writer's FIN from passing its ring? | The socket resets on close for the whole run | It costs two calls for each run, and none for a message |
| What guarantees room for a recall? | A ring holds 5/8 of the send buffer at most, or a quarter if the program has fixed that. The buffer grows on demand | A recall must not wait for the reader, who may be the one that is leaving |
| Who knows how far a recall has come? | The kernel's count of bytes, less that count as the run began | A party that dies leaves no notes to trust |
| Who may recall? | Whoever changes the end's run word. The agent also holds a lock on the socket, which goes when it dies | The word has a count of changes, so nobody takes a living agent's recall for a dead one's |
| What does a fork do? | Nothing to the rings. The child has them recalled at its first use of a socket | Most children never touch most sockets |
| What times a stalled reader? | The agent recalls a ring that has stood still for a second or two | Keepalive, `TCP_USER_TIMEOUT` and the window are then the kernel's own |

## A killed writer

On TCP a killed process that has read everything sends a FIN, and a run makes that a reset. The reader's guest turns it back, but only with proof of
the death, since a true reset that reads as a clean end is the worst fault that there is. The proof is a lock that each process holds on its own bell.
The kernel drops it before it releases the process's sockets. A reader outside Nearwire sees the reset.

## What was rejected

- **No reset on close.** A killed writer's FIN would then reach a reader outside Nearwire ahead of its unread bytes, which is a silent truncation.
- **A pidfd, a robust futex or a pipe as proof of death.** A pidfd becomes readable only after the sockets have closed. A robust list belongs to a thread, and libc owns it.
  A pipe is inherited by children, and is released in no fixed order with the sockets.
- **A child that inherits the channel's control pages.** It could seal without the agent, but every fork would pay for the mappings, and the child could end other connections' rings.
- **Ending every run at a fork.** That costs calls for each socket at each fork, and the runs begin again at once.
- **A child that goes on behind its killed parent's ring.** The first draft let it write unless a lasting mark said that a recall had begun. Reading the code against the model found four ways to a gap
  or a false end of file: a ring that the agent had frozen had no mark, the agent's send could follow the child's, a reader without the ring skipped it, and the child's own reset read as the parent's FIN.
  The child now waits while [the agent recalls from its descriptor](the-agents-recall.md#dead-processes), and resets the connection if no agent does.

## What it costs in behaviour

- With the agent away, a socket's next holder gets the ring's bytes only at their writer's next call.
- If the writer has been killed with bytes unread, [their reader's process](bugs/killed_writers_bytes_miss_next_holder.md) must give them to another holder, or [the agent](bugs/killed_readers_ring_misses_its_child.md) once that is dead too.
- An agent that is frozen in the middle of a recall stalls that writer until it runs again. So it does the child of a killed writer.
- A `close` that goes round the library during a run resets the connection.
