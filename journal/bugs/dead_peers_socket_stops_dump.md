# A dead peer's socket stopped a dump

**Found by.** A model, as an independent tester before release.

**How it showed.** A peer was killed on unread ring bytes. The socket's only holder read the reset, and kept the socket open. After `vm depart`, `criu dump` failed with "Some file locks are hold".
[The manual](../../docs/migration.md) asks for `--file-locks` only if several processes hold one connection.

**Cause.** The guest made that reset by disconnecting the socket, which loses its address. So it stored the address in lasting marks, which are file locks.

**Fix.** [The recall](../recall.md) sends the unread bytes to the dead peer's kernel, which resets the connection itself. Nothing is disconnected, and no mark stays.
By reading, the marks still stay where the guest has to reset a connection, as for a spoilt ring.

**Test.** `tests/bugs/migration/dead_peers_socket_stops_dump.py`
