# One state machine for a socket

This supersedes what [lost bytes](lost-bytes.md) says of a writer that waits for the agent, and of copying a ring when it is left.

## The problem

In 0.2.0 a socket's state was about 20 booleans, changed from 27 files that called each other in a cycle. One lock covered a socket's
calls and the process's lock covered most transitions, and both were held across copies to the program's memory. Three wrong results
came from that shape, and none could be fixed alone:

- A copy that waited for a page, as with userfaultfd, held up every socket of the process, and could deadlock it.
- Leaving a ring copied its unread bytes to private memory. That could fail, and it doubled them. A process near its memory limit was
  killed by a migration.
- A writer that left its slot waited for the agent to set reset-on-close on the reader's socket.

## What we chose

**Ten states and fourteen events**, listed at the top of `src/guest/socket/state.cpp`. A transition is a pure function with unit tests.
`advance` applies it and rewrites the descriptor's word, whose low bits choose the direct, short or slow path. A transition calls nothing
above it. It posts a bit of news, which the process's layer collects.

**A turn for each direction.** Taking one is an exchange, and ending it is a plain store. A thread that holds the process's lock never
waits for a turn. It tries, and otherwise leaves a chore for the holder, with a `membarrier` so that the plain store cannot miss it.

**A sealed ring is drained in place.** The seal needs no turn and no memory. The socket keeps its slot until it has read the ring, and
its own bytes are safe. The read position moved into the channel, and changes by compare-and-swap, so that a forked child can read too.
With 90 MiB unread across a seal, the process's private memory peaked at 11 MiB.

**The reader sets reset-on-close itself** at its next call, and the agent does for a reader that makes none. The writer keeps its slot
until one of them has, and waits for neither. It also leaves once the reader's kernel has acknowledged a later byte, since that kernel then resets
the connection by itself. That rule is by argument: it is meant for a migration at which the agent could not reach the reader's socket.

| Option | Verdict |
|---|---|
| No reference counts: `close` looks at every thread's note | Kept for the direct and short paths, which count nothing. For slow calls it would make each `close` cost a `membarrier` and a walk over all threads, so those count themselves as users |
| A turn that ends with an exchange | No chores or barriers, but one more locked instruction in every call. Not built |
| Copy at the seal, to memory reserved beforehand | The reservation is the doubling |
| Keep a ledger of chunks in private memory | A forked child cannot share it. Records are chained in the channel, and checked as they are read |

`tests/model/switch.pml` gained the direct path. It finds a reordering if either the barrier or the look at the notes is left out.

## What went wrong

- Handling the agent's notices after a call had been passed to the kernel hung `poll`. The notice opened a ring that the passed call knew
  nothing of. Notices are now handled only before the path is chosen.
- Two edges for `EPOLLOUT` were lost when rings ended under a held writer. Only the stream test of `tests/migration` found them.
- Two facts were given the same bit in changes that were made side by side.
- A child's claim on a channel is a lock on its bell, and closing any descriptor of that bell dropped it. The parent then discarded
  bytes that the child was copying, and one run in ten of `Exec.AgainAndAgainWithTheStreamsInherited` got a reset. We first suspected the
  hand-back, but the kernel's counters showed that none had taken place.
- A ring is read by copying and then claiming, and a pipe cannot give back what it was given. We took two holders that splice at once for too
  rare to matter. The first test of it got repeated bytes in every run. A socket that may be shared now saves its bytes before a splice.
- The agent can tell of a peer's death before the peer's FIN comes. A `poll` for errors alone then missed the reset, once in some hundreds of runs.

## What is left

A slot that is left to a child stays taken until the channel ends, if that child never reads it.

## Reference: a connection's life and states

These are the present rules in full. The manual has the common cases.

### A connection's life

1. It starts on TCP. At the handshake a cgroup program enters each end under the connection's first sequence numbers, and binds the acceptor to the dialler.
   Each guest then reads its ticket, which has the *name* of the other end's process. When two processes have named each other to the agent, it applies tenant, policy and budget, and grants them a channel.
2. The acceptor claims a free slot there by compare-and-swap, and the dialler joins it. `tests/model/claim.pml` is the model. A process whose connections are too short to repay a claim dials without tickets.
   The agent reads claimed slots from the channel, and borrows a socket for one only if its ticket has the two processes' names.
   A socket that [cannot claim](proving-a-pair.md#reference-connections-without-a-ticket) is offered after six calls or more. The agent then proves the pair by the same numbers, and gives it a slot in a channel of another kind.
3. Each reader opens its ring with the number of bytes that it has taken from TCP. The writer uses the ring only if it
   has sent exactly that many. So ring bytes always come before the kernel's queue. A BPF socket map can make those counts false.
   So an end whose count has moved confirms it with the kernel, and asks whether the socket is in a map, before the ring opens again.
   A packet rewriter can make them false too. So the writer waits until its TCP bytes are acknowledged and the two ends' last bytes agree, and the reader takes the first ring byte only if its kernel then has none.
   Bytes that reach its kernel later in that run, and that the writer has not announced, reset the connection.
4. Before a VM migrates, the agent seals its channels. A write takes effect by one compare-and-swap on the word that
   holds the seal, so it is wholly before the seal or is made again over TCP. Unread bytes are recalled, so they travel in the kernel's sockets.
5. When the two VMs meet again, the connection takes a new slot at its next use.

Each side treats the channel as hostile. It reads an index once and checks it, and nonsense resets that one connection.

### A socket's states

A socket's state chooses the path of its calls. The *direct* path makes the program's own system call, the *short* path
copies one message to or from a ring, and the *slow* path does everything else. `src/guest/socket/state.cpp` lists the transitions.

| State | Path | Meaning |
|---|---|---|
| Fresh, Offered | direct | It is on TCP, and may claim a slot or has been offered |
| Pinned, Listening | direct | It is on TCP for good, or is a listener |
| Ring | short | It has a slot |
| Draining | slow | Its rings are sealed, and it waits for their recalls |
