# A nested epoll set lost mount and perf events

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** After a fork, or with `EPOLLONESHOT`, a set with a connection on rings reported no change to the mount table, the host name or a perf buffer.

**Cause.** The guest puts such a set in a private one. The kernel's look at the inner set then used the event up. The private set also counted towards the kernel's limits on nesting.

**Fix.** A set that watches a perf event, or a file of `/proc` or a cgroup, gets no private set. Where it would need one, its sockets receive over TCP.
An `EPOLL_CTL_ADD` that may have met a limit is tried again with every private set closed. Polling the set beside its bells is no cure, since a poll looks at its files too.

**Test.** `tests/bugs/epoll/epoll_loses_mount_and_perf_events.py`. A first version counted all events, and failed once. Another lab's end removes mounts from the test's copy of the table too.
