# A forked child slept with an answer in its ring

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** The parent had a socket in an epoll set, even just a listener. The child closed it, and a later wait for a connection of
its own never ended.

**Cause.** A socket counts the waiters that keep its ring shut, and the count outlives it. The child set it to 0, but inherited the watches
among those waiters. Their end took it to -1, and the next socket's ring then opened beside a deaf waiter.

**Fix.** The child counts its watches.

**Test.** `tests/bugs/fork_and_exec/forking_servers_child_hangs.py`, and `SharedEpoll.ChildThatHasClosedAWatchedSocketHearsItsNextOnes`.
