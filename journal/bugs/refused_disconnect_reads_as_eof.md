# A reset that the kernel refused read as an end of file

**Found by.** A model, by reading [the recall](../recall.md) against the kernel, before any release.

**How it showed.** A writer could not recall its ring, and reset the connection. The reader got a clean end of file, without the ring's bytes.

**Cause.** The guest resets a connection by disconnecting its socket. Debian's 6.1.197 refuses that with `EOPNOTSUPP` once the socket has the TLS layer, which OpenSSL attaches
to sockets that never get keys. The guest then shut the socket down, which sends a FIN.

**Fix.** We know of no other call by which a process without privileges can send a reset and keep its descriptor. So the party says in the slot that its FIN stands for one, and the peer's guest gives `ECONNRESET`.
To keep such sockets on TCP would cost too many programs their rings.

**What is left.** By reading, a reader that has already left the slot sees only the FIN. So does the peer of a forked child that has to reset its killed parent's run.

**Test.** `tests/bugs/sockets/refused_disconnect_reads_as_eof.py`
