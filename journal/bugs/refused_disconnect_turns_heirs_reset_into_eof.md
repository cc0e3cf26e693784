# The TLS layer turned an heir's reset into a clean end

**Found by.** A model, as tester of the stream, on Debian's kernel.

**How it showed.** A server's socket had the TLS layer with no keys, as OpenSSL leaves it. The server wrote, forked and was killed, and no agent served its child. The client's child read no bytes and a clean end.

**Cause.** The server's child had to reset the connection. The kernel refuses to disconnect such a socket, so it sent a FIN. [A holder with a slot says there what its FIN stands for](refused_disconnect_reads_as_eof.md), but a child has none.

**Fix.** The child makes the socket deaf with a filter and turns keepalive on. Within two seconds the kernel then sends a real reset, and every holder of the socket gets `ETIMEDOUT`.

| Other option | Why not |
|---|---|
| Keep such sockets on TCP once they have forked | A TLS server that forks for each client would lose its rings for the sake of a rare double fault |
| Replace the descriptor, so that the last close resets | Other holders would keep the socket open, and could write past the ring |
| The same for a holder with a slot | A peer that writes nonsense could then stall it for seconds on each connection |

**What is left.** If the kernel refuses the filter too, the FIN still goes out. A holder with a slot still sends one, which a reader without the ring takes for the end.

**Test.** `tests/bugs/fork_and_exec/refused_disconnect_turns_heirs_reset_into_eof.py`.
