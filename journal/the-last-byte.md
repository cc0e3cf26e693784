# A writer that guards its own bytes

**This design has been replaced** by [the recall](recall.md).

This replaces the child's view of the channel in [changing hands](changing-hands.md).

## The problem

Only the reader or the agent could make unread ring bytes safe, by setting options on the reader's socket. With the reader busy and the
agent away, three things went wrong at the writer. A program that it executed read a clean close as a reset. A child that it forked was
given the channel's control pages, which `mremap` can grow over the pool. And a second urgent byte had to be refused.

## Options

The first and the last two were built. The others were weighed by argument.

| Option | Verdict |
|---|---|
| Show the child the few words through a pipe that `vmsplice` has filled | Added later, for the child of a half-closed writer alone. It costs a descriptor, podman's profile refuses the call, and it does nothing for an outside program or an urgent byte |
| Have the reader leave its proof as a lock on a bell | A writer that has given up its descriptors has no bell, and AppArmor can refuse the lock |
| Take all the unread bytes back | A megabyte may not fit in the send buffer, and nothing could be put back then |
| Take the last byte back at every `shutdown` | It would close what is left below. But every half-close would then make its reader copy the ring, and fail if it has no memory |
| Have `shutdown` wait for proof, and take the byte if none comes | Every `shutdown` behind unread bytes would sleep until the reader or the agent had run |
| Send a copy of the last byte, which the reader drops | A writer that is killed before the send would cost the next holder's first byte instead |
| **Take the last byte back, once a second has passed with no proof** | Kept |
| **Take a new byte from the peer as proof** | Kept, for a writer that has shut down and can send nothing |

[An earlier entry](lost-bytes.md) rejected taking a byte back, because the two ends would need a fence in every read to agree on who has it.
Reads have since come to count by compare-and-swap, so that a ring can be frozen, and the short path needs no change.

## What is done

The writer freezes the ring, and sets a bit in the reader's tenancy unless the reader already answers for its bytes. It then sends the byte.
A reader of a frozen ring copies it, and leaves the last byte out if it finds that bit as it sets its own. The reader's kernel now has a byte
that cannot be read before the ring's. So it sends a reset if the reader dies on any of them, and its acknowledgement is the proof that any
holder can see.

- A writer that is killed between the bit and the send would cut its stream short by a byte. So it has reset-on-close for that moment.
- A process that takes the socket in that moment could write first. The agent refuses it until the byte has gone.
- After the agent has sealed a channel, a migration may give each end its own copy of the memory. The first version forgot that, and would have
  sent a byte that the reader also kept. So nothing is taken from a sealed channel, and a seal in the very moment resets the connection.
- A tester paired a writer that has this with a reader built just before it, which kept the byte too. The messages' version is now 5, so the two
  are not paired. Release 0.3.0 never was.
- A half-closed writer notes how many bytes its peer has announced. The peer holds its options before any write that it announces after the
  seal, so a byte past that count is proof too. A backlog is not.

## What it costs

Nothing while the agent answers within a second. Otherwise the reader copies its unread bytes once, and may get one more edge.

A child of a half-closed writer used to see the ring, and at first [read a reset](bugs/half_closed_writers_child_reads_reset.md) if its peer closed
without a word. The pipe closed that.

Taking a byte brought two bugs of its own: [a peek could have it twice](bugs/peek_shows_last_byte_twice.md), and
[a killed `vfork` child could lose it](bugs/killed_vfork_child_loses_last_byte.md). A search for one design that ends all three found none: each way
of moving a byte at `shutdown` puts that risk on plain use.
