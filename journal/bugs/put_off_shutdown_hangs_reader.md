# A shutdown that was put off hung readers

A model, working as a tester of [the fix for closes](../closing.md), found it. No release had it.

**How it showed.** A program shut a socket down with 400 kB unread. A read with `MSG_WAITALL` then slept for ever, and epoll reported no hang-up.
With the peer's link down, the shutdown did not wake a blocked thread. Nor did a child or the next program ever get its end of file.

**Cause.** The reading half was put off until every recalled byte had arrived, and only a later call of the guest's would have made it.

**Fix.** It is put off only if the bytes are still in the ring, and only until they have been read or recalled. Meanwhile a long read goes
in steps, and every watch hears of the hang-up. It is made before the socket changes hands, and a mark tells a forked child to make it.
That child first waits for the ring's bytes, and resets the connection if no agent brings them. A first try gave it an end of file ahead of them.

**Test.** `tests/bugs/sockets/put_off_shutdown_hangs_reader.py`.
