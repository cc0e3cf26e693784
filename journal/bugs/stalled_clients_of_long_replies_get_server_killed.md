# Stalled clients of long replies got a server killed for its memory

A model, working as a tester of the draft of 0.6.0, found it.

**How it showed.** Forty clients that read nothing of a 4 MiB reply took a server past a limit of 64 MiB. On TCP it peaks at 26 MiB.
[The same bug in 0.3.0](stalled_clients_get_server_oom_killed.md) had a test, which missed this because it writes 64 KiB at a time.

**Cause.** A ring may hold only what its send buffer takes, so the buffer was raised to fit each write, whether or not anybody read.
Two more counts erred the same way. Recalled bytes counted as read, and thousands of short replies within 4 ms counted as one burst.

**Fix.** A burst is now a row of writes that lacked room, and it counts only as far as the peer has read it, from the ring or from TCP.
The buffer passes 1 MiB only up to about four times the longest such burst, for the ring as at a spill.
Until then the ring takes up to seven eighths of it, in place of five. The server now peaks at 49 MiB, as under 0.5.0.

**What it costs.** A connection's first reply spills at 896 KiB, in place of 1 MiB.

**What failed.** A first try held a ring to 128 KiB until its reader had read more. That saved no memory, because a spill gives any
socket 1 MiB, and it sent every first long reply over TCP.
[Without that 1 MiB](../upkeep.md#options) Redis cut off a subscriber that TCP keeps.

**Test.** `tests/bugs/memory/stalled_clients_of_long_replies_get_server_killed.py`.
