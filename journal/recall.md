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

## Reference: the recall and changing hands

These are the present rules in full. The manual has the common cases.

### The recall

One rule keeps every stream whole: **a writer's socket sends no byte and no FIN while its ring has unread bytes.** Before the
writer uses TCP, shuts down, closes or hands the socket on, it freezes the ring and sends those bytes over TCP. Whoever reads
the kernel's socket therefore gets the next bytes, waits or fails, and need know nothing of rings.
`src/protocol/channel/recall.hpp` has the steps, and `tests/model/recall.pml` is their model.

- A run begins only when TCP is empty, and a ring holds no more than its socket's send buffer takes. So a recall does not wait for the reader.
- During a run the socket is set to reset on close. So a writer that is killed sends no FIN ahead of its ring's bytes.
  A guest that reads those bytes in place turns the reset into an end of file, if it can [prove](endings.md) that the writer was killed with nothing unread.
- The reader [keeps recalled bytes](keeping-recalled-bytes.md) until its own kernel has them, and reads the rest in place if its socket closes first.
- The agent recalls a ring by borrowing its writer's socket. It does so when it seals a channel, when a guest asks, and when a ring's
  unread bytes have stood still for one to two seconds. The kernel's count of bytes tells how far a recall has come, so anybody can finish one.
- A killed writer's ring is recalled from the descriptor of a forked child, if it has one. Otherwise its reader takes those bytes in place.
  Before that reader's socket changes hands, its guest connects it to a listener of its own, which sends the bytes and resets it again.
- A departure waits for the recalls of its own VM for 4 s at most, and for its peers' for 1 s. A VM with its own kernel waits 1 s for both, and finishes its recalls when it runs again.

`close`, `shutdown`, `exec` and exit all seal both rings before the kernel sends a FIN. So a FIN that comes with this end's bytes unread
means that the reader was killed on them, and the writer turns it into a reset.

### Changing hands

A socket leaves its slot before another process uses it.

| Event | What happens | Afterwards |
|---|---|---|
| `fork` | Nothing. The child is *idle* on each socket until it first uses it. It then sets a mark, and waits until both runs are recalled | Rings return when one process uses the socket |
| `exec`, passing | Both runs are recalled first | Rings return when the kernel counts one holder |
| `vfork` | The child does the same for each socket that it uses or takes through `exec` | Other sockets keep their rings |
| `pidfd_getfd` | The taker sets a mark, and waits until both runs are recalled | TCP for good |

The offer of a socket that has changed hands states its process's descriptors and epoll registrations. The agent pairs it only if the kernel counts no more than those.

A CRIU restore gives every socket a new cookie. One socket is the witness: when its cookie or inode has changed, the guest reads all cookies again.
A restore also restarts the kernel's byte counts. So the agent reads each connection's first sequence numbers before the dump, and they travel with the images.
The next agent proves pairs by them, and stamps the difference on the socket.
Ring bytes move no sequence number. So a socket that has been dumped or restored first moves on over TCP, until its images no longer fit the peer.
CRIU saves no error, so the agent sets an option that TCP ignores on each socket with an unread reset, and keeps further resets out until the dump. The guest reads that option at an end of file.
The guest's clock is the time-stamp counter with an offset, which rises if the counter steps back.

A JVM starts commands through `jspawnhelper`, which would only close its connections. So the guest has that `exec` close them,
and they keep their rings.

A `vfork` child works under its parent's locks. It tags each as it takes it, so that the parent can finish the work of a child that is killed.
