# lockf on a socket hung

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** `lockf` on a connection that was on rings never returned. Unlocking a whole file also removed the process's marks, so
that its relatives took themselves to be alone.

**Cause.** Marks are locks from offset 2^62 on, and a length of 0 means to the end of the file.

**Fix.** The guest ends each of the program's locks on a socket below that offset, and shows such a lock as reaching the end
(`src/guest/socket/locks.cpp`).

**Test.** `tests/bugs/passing/lockf_on_socket_hangs.py`.
