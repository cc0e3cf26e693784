# A thread's own change to a set could pass for another process's

**Found by.** A model, by reading. It was not shown: a JVM that forked for 12 s under load kept its rings in both of two runs.

**Cause.** An `epoll_ctl` on a shared set raises two counts under the set's lock, and `check_registrations` compared them without it. Between the two
it would go on to compare the watches with the kernel's list. If those differed, the process's older sockets could stay on TCP for good.

**Fix.** It takes the lock.

**Test.** None, since the gap is two instructions wide.
