# Bytes that were readable wait for a link that is down

This bug is open.

**Found by.** A model, from one failure of `interrupted_checkpoint_leaves_vm_departed`, whose reader got `EAGAIN` after `epoll_wait` as its peer's link was cut.
That run left no evidence, so we inferred that this was its cause. The script here shows the fault every time.

**How it shows.** A ring has unread bytes, and the network stops carrying the connection. The bytes are then recalled, and do not arrive. A program that has been told of them gets `EAGAIN`, or blocks.
They come when the network is back, and none is lost. If the peer crashes first, the error comes in their place.

**Cause.** Under [the recall](../recall.md) a byte belongs to its writer until it is read. TCP had delivered it by the time that `poll` showed it.

**What was tried.** [drain-when-blocked.patch](../alternatives/remaining-faults/drain-when-blocked.patch) applies to 4d75d4ef. When a probe goes unanswered and the channel has unread bytes,
the agent seals its rings and freezes none. The writer's guest leaves its run open, so the reader drains the ring in place. Each row is one run of the script, with that step after the link had been down for 3 s.

| The writer then | The reader gets, with the link down | With the link up again |
|---|---|---|
| Does nothing, or waits in `select` | The request | Nothing more |
| Writes again | `EAGAIN` | Both writes, in order |
| Closes | `EAGAIN` | The request |

No byte was lost or repeated, and the script itself passes.

**Why it stays.** The patch cures only a writer that does nothing more. A socket may send no byte and no FIN while its ring has unread bytes, so the next write or close must freeze the ring.
A departure must too. The patch also gives a channel a third state, between open and sealed, which pairing, probing and a successor would each have to learn.

The reader could instead take frozen bytes in place, and drop their copies when those come. But a holder that took the socket in between would read them twice, with no error.
That is the kind of fault that the recall removed, so we did not build it.

**Test.** `tests/bugs/sockets/readable_bytes_vanish_with_the_link.py`
