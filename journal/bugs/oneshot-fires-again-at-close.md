# A one-shot fired again at a close

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** A one-shot that had fired gave a second event, `EPOLLHUP`, to another thread while the first closed
the socket. It did so later too, if a forked child held the socket.

**Cause.** When a ring fires a one-shot, the kernel's registration stays armed, and the guest swallows what it reports.
The close dropped the watch before the kernel dropped the registration.

**Fix.** The guest removes such a registration before the close. It does not if another process uses the set, or if this
one has only inherited it, since the other may arm it again.

**Test.** `tests/bugs/epoll/oneshot-fires-again-at-close.py`.
`Epoll.AFiredOneShotStaysSilentWhileAChildHoldsTheSocket` has the second case.
