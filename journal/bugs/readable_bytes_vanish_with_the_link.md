# Bytes that were readable wait for a link that is down

This bug is open.

**Found by.** A model, from one failure of `interrupted_checkpoint_leaves_vm_departed`, whose reader got `EAGAIN` after `epoll_wait` as its peer's link was cut.
That run left no evidence, so we inferred that this was its cause. The script here shows the fault every time.

**How it shows.** A ring has unread bytes, and the network stops carrying the connection. The bytes are then recalled, and do not arrive. A program that has been told of them gets `EAGAIN`, or blocks.
They come when the network is back, and none is lost. If the peer crashes first, the error comes in their place.

**Cause.** Under [the recall](../recall.md) a byte belongs to its writer until it is read. TCP had delivered it by the time that `poll` showed it.

**Why it stays.** The reader could take frozen bytes in place, and drop their copies when those come. But a holder that took the socket in between would read them twice, with no error.
That is the kind of fault that the recall removed, so we did not build it.

**Test.** `tests/bugs/sockets/readable_bytes_vanish_with_the_link.py`
