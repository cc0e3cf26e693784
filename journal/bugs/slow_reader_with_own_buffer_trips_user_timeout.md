# A slow reader that has set `SO_RCVBUF` trips the writer's `TCP_USER_TIMEOUT`

**Found by.** A model, which named it as left over from [the fix for slow readers](slow_reader_trips_user_timeout.md). Another model wrote the script.

**How it showed.** A client set `SO_RCVBUF` to 64 KiB and read a long answer at 128 KB/s. Its server set a `TCP_USER_TIMEOUT` of 3 s with 896 KiB in the ring.
The server's write gave `ETIMEDOUT`, and the client got about 1,040,000 of 9,306,112 bytes and then `ECONNRESET`.

**Promise broken.** Unmodified programs, socket semantics and error codes behave as they would over plain TCP. A healthy connection is ended, with an error at both ends.

**Cause.** The ring's bytes come before the kernel's, and reading them opens no window. The reader's upkeep makes up for that by growing the receive buffer,
but it leaves a size alone that the program has chosen. So the window stays shut until the ring is empty.

**Fix.** The reader [lends its buffer room](../showing-progress.md), whoever chose its size, and takes it back once it has caught up. `getsockopt` shows the program's size.

**Test.** `tests/bugs/sockets/slow_reader_with_own_buffer_trips_user_timeout.py` showed it in 10 of 10 runs. It passed 3 of 3 on plain TCP, and 2 of 2 without `SO_RCVBUF`.
