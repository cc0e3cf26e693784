# A steady but slow reader makes its writer's `TCP_USER_TIMEOUT` end the connection

**Found by.** A model, as an independent tester.

**How it showed.** PostgreSQL 15 ran with `tcp_user_timeout=5000`, and `psql` piped a `COPY TO STDOUT` into a program that read 100 KB/s. There was no fault
or migration. One of three copies ended after 975,513 of 19,800,000 bytes, and the server logged "could not send data to client: Connection timed out". All three finished on plain TCP.

**Promise broken.** Unmodified programs, socket semantics and error codes behave as they would over plain TCP. A healthy connection is ended, with an error at both ends.

**Cause.** A long answer fills the ring, and the rest spills to TCP until the reader's window is shut. The reader must read the ring's bytes first, up to 1 MiB, and that
opens no window. The kernel ends a connection whose window has been shut for `TCP_USER_TIMEOUT`. On TCP the window opens whenever the reader has taken a part of its receive buffer, about 100 KB
on a new connection. So a reader must be several times as fast as on TCP: for a timeout of 20 s, over 52 KB/s.

**Fix.** None, and the bug is open. `load_ring_limit` in `guest/socket/room.cpp` could keep the ring small for a socket with this option, as it does for `TCP_NOTSENT_LOWAT`.
Or a reader with unread ring bytes could move the kernel's bytes to saved bytes at the pace of its reads.

**Test.** `tests/bugs/record/slow_reader_trips_user_timeout.py` showed it in 20 of 20 runs.
