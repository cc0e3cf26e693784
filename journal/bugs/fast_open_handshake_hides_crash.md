# A Fast Open socket in SYN_RECV got no error

A model found it, by reading release 0.3.0. The server's read waited until the kernel gave up on its SYN-ACK.

**Cause.** The agent's listings left that state out, since it is mostly one of requests that are no sockets yet.

**Fix.** They include the full sockets in it.

**Test.** `tests/bugs/networks/fast_open_handshake_hides_crash.py` shows it.
