# An MPTCP partner waited a minute for a crash's error

A model found it, as an independent tester of release 0.3.0. It then got ENOTCONN.

**Cause.** The agent reset the subflow, and the MPTCP socket waits 60 s for another. sock_diag cannot reset that socket.

**Fix.** Once its last subflow is gone, the agent borrows it and connects it to AF_UNSPEC. On Linux 6.1 and 7.3 a
blocked call then gets EPIPE, and later reads ENOTCONN. That drops unread bytes, so
[it waits until they are read](mptcp_drops_unread_bytes.md).

**Test.** `tests/bugs/networks/mptcp_error_takes_a_minute.py` shows it.
