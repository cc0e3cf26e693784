# `select` failed when another thread closed a socket

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** A sleeping `select` gave `EBADF` at once, a `poll` gave `POLLNVAL`, and the peer got a FIN. Linux
keeps the socket open under the call.

**Cause.** A sleeper held no reference to its sockets, and the close woke it.

**Fix.** In a process with several threads a sleeper keeps its sockets open, as a read does. When it wakes, `select`
counts one that was closed meanwhile as ready.

**Test.** `tests/bugs/epoll/select-fails-when-another-thread-closes.py`.
