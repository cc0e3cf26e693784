# Keeping the kernel's socket up

## The problem

While rings carry a connection, its kernel socket is idle. Nothing asked it for errors unless a call waited, its buffers
stayed small, and keepalive probed it. Release 0.3.0 made up for one of those, by raising the send buffer to its maximum at
the first overflow, and that got a server killed for its memory.

## What we chose

A read or write on rings does the socket's upkeep if none has for 4 ms. The short path pays one comparison, and a read
also pays a reading of the time-stamp counter. Both stay within the limits of `tests/instructions`.

| Part | How |
|---|---|
| Errors | One `poll`, unless an epoll set that has the socket asked the kernel within 4 ms |
| Receive buffer | Twice the largest burst, by raising `SO_RCVLOWAT` and putting it back |
| Window | A full receive buffer grows by what [a slow reader](bugs/slow_reader_trips_user_timeout.md) takes from the ring, even a sealed one |
| Send buffer | Four times the largest burst that the peer has read, at a spill. It is at least what a small pool has kept out of the ring |
| Keepalive | Turned off and on, four times in each idle period, if the peer has read or written. Not [under a long `TCP_USER_TIMEOUT`](bugs/short_pause_ends_connection_with_user_timeout.md) |

For the receive buffer, a burst is what is read between two upkeeps. For the send buffer it is
[a row of writes that lacked room](bugs/stalled_clients_of_long_replies_get_server_killed.md).

## Options

- **A poll for every socket.** A trial took Larkspur's gain at 40% load from about 3.4 to 2.8. So sockets in an epoll set use
  the set's own questions.
- **Growing buffers with all the bytes ever read.** It passes the same scripts. But a connection that has trickled for
  hours would then take megabytes when it stalls, where TCP's takes little.
- **A message over TCP now and then, for keepalive.** An end that only reads cannot send one.
- **Pinning sockets that have `TCP_USER_TIMEOUT`.** gRPC's servers set it by default.

**Wrong guess:** that with no bursts behind it, a socket could be left to the kernel's tuning. A new connection's pool is
small, and on rings Redis published 1.8 MB before the kernel had grown anything, so it cut off a subscriber that TCP
keeps. With the floor, the server behind 40 stalled clients peaks at 30 MiB, against 15 MiB without it.

The kernel's tuning cannot be matched exactly. These sizes err on the large side, since a socket that takes too little
can hang its program.
