# A steady but slow reader makes its writer's `TCP_USER_TIMEOUT` end the connection

**Found by.** A model, as an independent tester.

**How it showed.** PostgreSQL 15 ran with `tcp_user_timeout=5000`, and `psql` piped a `COPY TO STDOUT` into a program that read 100 KB/s. There was no fault
or migration. One of three copies ended after 975,513 of 19,800,000 bytes, and the server logged "could not send data to client: Connection timed out". All three finished on plain TCP.

It also shows with no option set, but then takes minutes. A server wrote 1,376,256 bytes and closed with no error, and its client read 2.4 KB/s for 400 s. The client got
about 1,172,000 bytes and `ECONNRESET` in 4 of 4 runs, and every byte on plain TCP in 3 of 3.

**Promise broken.** Unmodified programs, socket semantics and error codes behave as they would over plain TCP. A healthy connection is ended, with an error at both ends.

**Cause.** A long answer fills the ring, and the rest spills to TCP until the reader's window is shut. The reader must read the ring's bytes first, up to 1 MiB, and that
opens no window. The kernel ends a connection whose window has been shut for `TCP_USER_TIMEOUT`, or for some minutes if its socket is closed. On TCP the window opens whenever the reader has taken a part of its receive buffer, about 100 KB
on a new connection. So a reader must be several times as fast as on TCP: for a timeout of 20 s, over 52 KB/s.

**Fix.** In part, and the bug is open. `load_ring_limit` gives a socket with a timeout under 20 s a ring in proportion: 256 KiB for 5 s, and never under 64 KiB.
For a timeout of 1.25 s or more, a reader then needs at most 52 KB/s more than on TCP. Such a socket stays on rings, but its longer bursts spill to TCP sooner.
A slower reader can still lose its connection, and so can one whose writer sets the option when the ring is already full, as the first script's does.
A ring small enough for every reader would put the large messages of gRPC, which sets 20 s, on TCP. The whole cure is a reader that moves the kernel's bytes to
saved bytes at the pace of its reads, which is no small change.

**Test.** `tests/bugs/record/slow_reader_trips_user_timeout.py` showed it in 20 of 20 runs.
`tests/bugs/record/slow_reader_trips_short_user_timeout.py` checks the part that is fixed.
