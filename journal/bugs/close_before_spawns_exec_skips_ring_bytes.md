# A close before a spawned child's exec made the command skip ring bytes

**Found by.** A model, as an independent tester.

**How it showed.** One thread started `cat` with a connection as its input. Another closed the connection before the child had reached `exec`.
The command read only the later bytes, and a clean end of file.

**Cause.** A `close` waited only while the child was at work on that socket. At any other moment it discarded the unread bytes and the socket's record, so the `exec` passed the socket on as it was.

**Fix.** While a `vfork` child lives, a `close` or `dup2` of a socket's last descriptor first has its unread bytes handed back.
If no agent does that, it marks the socket, and the child's copy gives `ENOTCONN`. Waiting for the `exec` was ruled out, since the child may be waiting for the thread that closes.

[A later fix](call_in_mid_close_skips_ring_bytes.md) covers a `fork` or spawn that begins in the middle of the `close`.

**Test.** `tests/bugs/fork_and_exec/close_before_spawns_exec_skips_ring_bytes.py`
