# A wait gave `EINTR` although a descriptor was ready

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** Under a profiler's timer, `epoll_wait` and `poll` failed with `EINTR` with a descriptor that had been
ready since before the call.

**Cause.** With a signal held, the guest never asked the kernel.

**Fix.** It asks once with no timeout, and gives `EINTR` only if there is nothing to report.

**Test.** `tests/bugs/epoll/ready_wait_returns_eintr.sh`.
