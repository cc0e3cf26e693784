# A shutdown behind a slow link reset the connection

A model, working as a tester of [the fix for closes](../closing.md), found it. The draft of 0.6.0 had it too.

**How it showed.** A client's link had a rate limit, and 50 kB had lain in its ring for 0.3 s. The server shut both directions down.
Both ends got an error, where TCP gives an end of file.

**Cause.** The shutdown waited until the writer's kernel had the bytes. They then arrived behind it, which the kernel answers with a reset.

**Fix.** Within its 0.2 s, such a shutdown also waits for recalled bytes that the window has room for. Bytes that take longer, or need more than
half the receive buffer, still draw the reset. Putting the shutdown off for those [hung readers](put_off_shutdown_hangs_reader.md).

**Test.** `tests/bugs/sockets/shutdown_behind_slow_link_resets.py`.
