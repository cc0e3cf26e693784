# A steady but slow reader makes its writer's `TCP_USER_TIMEOUT` end the connection

**Found by.** A model, as an independent tester.

**How it showed.** PostgreSQL 15 ran with `tcp_user_timeout=5000`, and `psql` piped a `COPY TO STDOUT` into a program that read 100 KB/s. There was no fault
or migration. One of three copies ended after 975,513 of 19,800,000 bytes, and the server logged "could not send data to client: Connection timed out". All three finished on plain TCP.

It also showed with no option set, but then took minutes. A server wrote 1,376,256 bytes and closed with no error, and its client read 2.4 KB/s for 400 s. The client got
about 1,172,000 bytes and `ECONNRESET` in 4 of 4 runs, and every byte on plain TCP in 3 of 3.

**Promise broken.** Unmodified programs, socket semantics and error codes behave as they would over plain TCP. A healthy connection is ended, with an error at both ends.

**Cause.** A long answer fills the ring, and the rest spills to TCP until the reader's window is shut. The reader must read the ring's bytes first, up to 1 MiB, and that
opened no window. The kernel ends a connection whose window has been shut for `TCP_USER_TIMEOUT`, or for some minutes if its socket is closed. On TCP the window opens whenever the reader has taken a part of its receive buffer, about 100 KB
on a new connection. So a reader had to be several times as fast as on TCP: for a timeout of 20 s, over 52 KB/s.

**Fix.** `pace_window` in the reader's upkeep acts while the ring is shut or sealed and has unread bytes. Each time that 500 ms have passed and 64 KiB have been read,
it grows a full receive buffer by those bytes, or by an eighth and 128 KiB if that is less. It raises `SO_RCVLOWAT` for a moment to do so, and a peek at one byte announces the window.
A reader that empties its ring within 500 ms makes no more system calls than before.

The buffer does not shrink again. One answer read at 200 KB/s took it from 128 KiB to 1,042 KiB, and three read at 900 KB/s took it to 1,469 KiB. It grows only while it is full.
Older kernels make the buffer twice the mark, so there it can grow by twice the bytes. That is from their source: the scripts were run on Linux 7.3 alone.

**What is left.** A buffer cannot grow if the program has set `SO_RCVBUF`, or if it has reached the limit in `net.ipv4.tcp_rmem`. Saved bytes open no window either, since another
process may hold the socket and would see the raised mark. For those readers, `load_ring_limit` still gives a socket with a timeout under 20 s a ring in proportion: 256 KiB for 5 s, and never under 64 KiB.
Their whole cure is a reader that moves the kernel's bytes to saved bytes at the pace of its reads, which is no small change.

**Test.** `tests/bugs/sockets/slow_reader_trips_user_timeout.py` showed it in 20 of 20 runs before the fix, and `slow_reader_trips_short_user_timeout.py` sets the option before the ring fills.
`slow_reader_loses_closed_writers_tail.py` checks the closed socket, with `TCP_RTO_MAX_MS` to make the minutes seconds.
