# A wait with a timeout of 0 misses an unread byte

This bug is open. No fix was tried, since it was found after the last change of behaviour.

**Found by.** A model, as an independent tester of [another fix](fork_beside_wait_loses_read_edge.md). The code before that fix has it too.

**How it shows.** A byte is unread in a ring, and another thread forks. `epoll_wait` with a timeout of 0 returned nothing in 9 of 2,091 rounds, and the next call reported the byte.
With both threads stepped by ptrace, `poll` and `select` did the same beside a `posix_spawn`, in 3 of 521 rounds. No blocking wait was wrong in 2,823.

**Cause.** This is only read. The wait drops the doorbell's mark of a socket that has just left its slot, and only the forking thread lists the watch again.
In `poll`, the kernel is asked before a hand-back ends, and the saved bytes are looked for after it.

**Test.** `tests/bugs/threads/zero_wait_misses_unread_byte.py` shows the case with epoll, and is expected to fail now and then.
