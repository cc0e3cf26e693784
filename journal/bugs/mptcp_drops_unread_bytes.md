# An MPTCP socket dropped its unread bytes after its partner's crash

A model found it, by reading the cure for [a late error](mptcp_error_takes_a_minute.md). A reader that came 0.4 s after the
reset got none of the 115,236 bytes that had arrived. Release 0.3.0 did not have it.

**Cause.** The agent ends such a socket by connecting it to `AF_UNSPEC`, which empties its queues.

**Fix.** The agent shuts the socket for writing at once, so a blocked writer gets `EPIPE`. It disconnects it only when a peek finds
nothing, and looks every 0.32 s at most until then. A poll would not do, since it takes no lock, and misses the bytes that a
reader is just moving out of the subflow. If the agent goes meanwhile, the kernel's own limit of 60 s ends the socket, and keeps the bytes.

An `MP_FASTCLOSE` in the peer's name would give `ECONNRESET` after the last byte, with no waiting. It needs the socket's key,
which the kernel shows to nobody.

**Test.** `tests/bugs/networks/mptcp_drops_unread_bytes.py` shows it.
