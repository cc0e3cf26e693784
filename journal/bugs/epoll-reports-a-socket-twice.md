# One `epoll_wait` reported a socket twice

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** A registration came twice in one wait, if a pipe with the same `data` had once been closed with no
`EPOLL_CTL_DEL`.

**Cause.** The guest does not see such a file close, so its watch lived on as a twin. The guest then took the socket's
own kernel event for the twin's, and passed it on beside the ring's.

**Fix.** Before it leaves an event to a twin, the guest makes sure that the twin is there. The inode and a `poll` tell
that cheaply for a live one, and otherwise the kernel's list decides, since a duplicate may keep a closed descriptor's
registration. A twin that has gone is freed. Following every watched descriptor's close was the alternative, but it
would put pipes and Unix sockets on the slow path. Other dead watches still wait for their number's next use, which
bounds them at 128 bytes a number.

**Test.** `tests/bugs/epoll/epoll-reports-a-socket-twice.py`.
