# A hand-back swallowed the edge of an end of file

**Found by.** A model, as an independent tester.

**How it showed.** A socket had an unread ring byte and its peer's FIN. Another thread called `system()`, whose command inherited it. An edge-triggered loop was told `EPOLLIN`
without `EPOLLRDHUP`, made a short read, and got no further event. A loop that reads until `EAGAIN` was not hit.

**Cause.** The kernel's socket looks closed for part of a hand-back, so a wait hides its end of file and its errors meanwhile. That spent the edge, and nothing raised another.

**Fix.** After a hand-back, whatever came of it, the guest asks the kernel whether the socket has an end of file or an error. If so, each of its watches gets a new edge.

**Cost.** One `poll` after the hand-back of a socket that is in an epoll set. An end of file that had been reported may be reported once more,
[as bytes are](hand_back_raises_an_extra_edge.md).

**What is left.** By the code, a wait in a hand-back can spend the edge of `EPOLLPRI` in the same way.

**Test.** `tests/bugs/epoll/system_swallows_end_of_file_edge.py` failed in 3 of 3 runs before the fix, and passed 15 in a row with it.
