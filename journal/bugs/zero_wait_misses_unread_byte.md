# A wait with a timeout of 0 missed an unread byte

**Found by.** A model, as an independent tester of [another fix](fork_beside_wait_loses_read_edge.md).

**How it showed.** A byte was unread in a ring, and another thread forked. `epoll_wait` with a timeout of 0 returned nothing in 9 of 2,091 rounds, and the next call reported the byte.
No blocking wait was wrong in 2,823. `poll` and `select` did the same [beside a hand-back](zero_wait_beside_hand_back_misses_byte.md).

**Cause.** The wait drops the doorbell's mark of a socket that has just left its slot. The socket's news lists the watch again, and the wait looks for a notice of that news before it
returns. But the forking thread clears the notice before it delivers the news, and the wait came between the two.

**Fix.** The process counts each move of unread bytes, from a ring to saved bytes or from there to the kernel. It also notes how many of those the watches have heard of.
A wait that is about to return nothing compares the count with what had been heard of when it began. If they differ, it waits for the news to be delivered, and looks again.

**Cost.** Two loads in a wait that asks the kernel, and a second look in one that meets a move. That look waits for the process's lock.

**What is left.** These are only read, and the next wait reports the byte in each.

- An `epoll_wait` that has other events to return does not look again, since it has spent their edges.
- Nor does the poll that Go's scheduler makes between goroutines, while it leaves the kernel unasked.
- A hand-back by another process is not counted.

**Test.** `tests/bugs/epoll/zero_wait_misses_unread_byte.py` failed in 3 of 5 runs before the fix, and passed 20 in a row with it.
