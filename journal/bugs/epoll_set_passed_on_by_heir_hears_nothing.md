# An epoll set that an outside program passes to an older process hears nothing

**Found by.** A model, which looked for holes in its own fix.

**How it showed.** A set went through `exec` to a program outside Nearwire, which passed it to an older process and ended. That one
waited on it, and missed ring bytes of a socket that it did not hold.

**Cause.** Only processes that were born after the `exec` are [examined](../finding-a-sets-heirs.md).

**Fix.** None, and the bug is open. Reading every descriptor of every process would stall a server after each command, and would still
miss a set that lies in a Unix socket's queue.

**Test.** `tests/bugs/sockets/epoll_set_passed_on_by_heir_hears_nothing.py`.
