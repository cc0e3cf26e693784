# The agent's keepalives stalled an unfinished handshake

A model found it, when the script of [another bug](query_resets_unfinished_handshake.md) timed out in 4 runs of 542.

**How it showed.** A client's last packet of the handshake was lost for some seconds, and its agent was reloaded. After the loss, its request got no answer until the server next repeated its SYN.

**Cause.** The server's agent found no socket, so the client's agent went on sending keepalives. A half-open end answers one with a fresh time stamp, which the client then echoes.
Since Linux 6.15 that end accepts only the stamps of its SYNs, so it refuses the client's bytes. `TcpExtTSEcrRejected` counts them. Our first guess was a full table of neighbours.

**Fix.** The server's agent says that a half-open end is present, and the keepalives stop. It costs one call to sock_diag for each missing socket that has carried no byte.
[The first keepalive can still do it](keepalive_stalls_deferred_accept.md).

**Test.** `tests/bugs/crashes/keepalives_stall_unfinished_handshake.py`
