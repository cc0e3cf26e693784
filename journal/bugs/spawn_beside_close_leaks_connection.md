# A connection that was closed during a spawn stayed open

**Found by.** A model, as an independent tester, with a threaded Java server that also ran `true`.

**How it showed.** Some connections that the server closed never sent a FIN, and stayed on one of the guest's descriptors. A program that inherited
such a socket could also miss its unread ring bytes. Where a thread moved its socket to a new number with `dup` and `close`, one client's unread
bytes were handed back to another client's connection.

**Cause.** The `vfork` child held a reference to the socket when another thread closed it. The child left that last reference for its parent, in a place
that its next socket overwrote. The close had also moved the socket to a new descriptor, which in the child's own table was closed, or another connection's.

**Fix.** A `close` or `dup2` waits until the child has done with that socket, as a read does. So the child needs no reference. The child no longer uses the session, whose number can change in the same way.

**Test.** `tests/bugs/fork_and_exec/spawn_beside_close_leaks_connection.py`
