# Asynchronous I/O never heard an epoll set

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** A loop that waited for its epoll set by `IOCB_CMD_POLL` was never woken by ring bytes.

**Cause.** `io_submit` sent a socket to TCP, but not the sockets of a set.

**Fix.** It gives the set to the kernel too, as any unknown call does.

**Test.** `tests/bugs/epoll/aio_poll_on_epoll_set_hangs.py`.
