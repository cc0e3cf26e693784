# `TCP_INQ` hid the FIN

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** The hint was 0 after the peer's FIN, where the kernel gives 1, so an edge-triggered loop such as
gRPC's never read the end of file.

**Cause.** The guest looked for a FIN only if the socket had no slot, and a half-closed socket keeps its slot.

**Fix.** It always looks, which costs one `poll` for a read that empties the socket. Pinning was the alternative, but
gRPC sets this option on every socket.

**Test.** `tests/bugs/sockets/tcp-inq-hides-the-fin.py`.
