# A sleeper on a shared set saw a hand-back as a hang-up

**Found by.** A model, with random programs on shared epoll sets. Release 0.3.0 has it too.

**How it showed.** A child slept on a set, and its parent added a socket with saved bytes. One time in three the child got `EPOLLERR | EPOLLHUP` on that healthy connection.

**Cause.** The hand-back came after the kernel's `epoll_ctl`. It disconnects the socket for a moment, and the child had no watch to hide that.

**Fix.** For an `EPOLL_CTL_ADD` it comes first. A process that has no watch for a socket which is already in the set can still see that moment. That was only read.

**Test.** The case `SharedEpoll.SleeperSeesOnlyTheBytesOfASocketThatIsAdded`.
