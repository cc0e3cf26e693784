# Stalled clients of long replies got a server killed for its memory

A model, working as a tester of the draft of 0.6.0, found it.

**How it showed.** Forty clients that read nothing of a 4 MiB reply took a server past a limit of 64 MiB. On TCP it peaks at 26 MiB.
[The same bug in 0.3.0](stalled_clients_get_server_oom_killed.md) had a test, which missed this because it writes 64 KiB at a time.

**Cause.** A ring may hold only what its send buffer takes, so the buffer was raised to fit each write, whether or not anybody read.
Two more counts erred the same way. Recalled bytes counted as read, and thousands of short replies within 4 ms counted as one burst.

**Fix.** A burst is now a row of writes that lacked room, and it counts only as far as the peer has read it, from the ring or from TCP.
A ring grows to twice the longest such burst, or to 128 KiB without one. The buffer grows to four times that burst at a spill.
A long write looks again whenever its reader has made room, so a stream doubles its ring as TCP's slow start would.

**What it costs.** A connection's first reply of over 128 KiB spills, unless its reader keeps up.

**What was kept.** A spill still gives any socket 1 MiB, which is more than TCP gives a stalled one.
[Without that](../upkeep.md#options) Redis cut off a subscriber that TCP keeps.

**Test.** `tests/bugs/memory/stalled_clients_of_long_replies_get_server_killed.py`.
