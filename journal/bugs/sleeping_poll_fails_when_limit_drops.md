# A sleeping poll failed when the descriptor limit fell

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** Another thread set `RLIMIT_NOFILE` to 0, and the poll gave `EINVAL`.

**Cause.** The kernel checks the limit as a poll begins, and the guest begins another after each wake-up.

**Fix.** A poll that has slept goes on by `select`.

**Test.** `tests/bugs/epoll/sleeping_poll_fails_when_limit_drops.py`.
