# Rings that outlive a child

**This design has been replaced** by [the recall](recall.md).

This replaces [returning to rings after a fork](after-a-fork.md).

## The problem

In 0.2.0 a `fork` took every socket of the process off its rings, since the child might use any of them. Most children use
none: Redis's snapshot, a helper that is about to `exec`. Redis sent its clients' traffic over TCP for the length of each snapshot,
and a server that started helpers paired all its connections again each time. Unread bytes needed the agent for a hand-back. To get
back on rings, a process needed a socket pair to each child, a shared page of notes, and often the agent's search of `/proc`.

## Options

| Option | Verdict |
|---|---|
| The child asks the agent for the unread bytes at its first use | Needs an agent, and loses the bytes if the parent is killed before the child's first read |
| One arena for each family, with later connections' blocks hidden by `PROT_NONE` | A child can `mprotect` them back |
| Parent and child both run the ring | Puts a lock between processes in every read and write |
| **The child inherits the channel, and ends a socket's rings at its first use** | No agent, and no cost to a socket that the child leaves alone |

## What is done

The child freezes and seals the two rings of the socket that it uses. From then on every holder reads what is left in place, by
compare-and-swap on the shared position, and then goes on with TCP.

A child must not be able to read bytes that it has no right to:

- The parent puts no new connection on a channel that a child still maps. It changes its lane, so that the agent makes another.
- A child that closes some of a channel's sockets and keeps the channel for others ends the rings of those that it closes. A child that
  closes all of them at once, exits or executes just unmaps the channel.

**Marks replace the witness.** Each holder of a socket that has been open across a fork has an `fcntl` lock on one byte of the socket
itself. The kernel drops it at that holder's close, exec or death. So one `F_OFD_GETLK` says whether a process is alone, with any number of
children and grandchildren. A child has no locks just after its birth, so relatives count such processes in one shared word.

The agent's search is left for a socket that may have reached code without a guest. It runs only after 200 calls on that socket.

## The model

`tests/model/heirs.pml` came first. With 2 processes, 2 bytes and 2 slots it has 365,000 states, and with 3 processes and smaller
bounds about 8 million. Three processes with the full bounds passed 17 million, and were not finished. `test_heirs.py` plants 8 bugs,
and the verifier finds each. One of them, leaving out the second look at the shared word, passed at first: the model lacked the
invariant that only holders map a live ring.

## What went wrong

- A parent judged its socket to have ended while the agent was rebuilding it for a child, and reset a healthy connection. It now reads the
  hand-back's stamp first.
- Closing one of two descriptors of a socket drops all of the process's locks on it. The process counts itself as unmarked until it has
  set its lock again.
- A process's channels share one bell, so a child that let go of one channel lost its locks for the others. Its parent then threw
  unread bytes away. Every closing of a bell now sets them again.
- CRIU refuses to dump a process that has locks, even after a drain. A socket that is alone now loses its marks when it leaves its slot.
- Generated sequences with children found five more. The worst: a spawn left a socket's sent bytes marked as safe for good, so that a
  later reader's death read as a clean end.

## What it costs

System calls added to a connection that never moves to rings, by `strace`: one `getsockopt` at `socket` and at `accept`, and none at `close`.
A `fork` adds one `fcntl` for each connection in the child, and one in the parent the first time.

A server that forks for each connection still runs at 0.7 to 0.8 of plain TCP. Its child takes 74 page faults in place of 55, on the guest's
code and data, and libc's rewritten pages are private, so that each `fork` copies their page tables.

## Left as it is

- A child that closes its sockets one by one ends their rings. They are paired again in a new channel. Pausing each ring in place of
  sealing it was weighed, and would have put a wait on the child in the parent's writes.
- If the peer is killed while an idle child holds its socket and the agent is away, nobody sets that socket's reset-on-close. The writer's own check for
  [lost bytes](lost-bytes.md) remains. [Needless resets](needless-resets.md) has the rest.
