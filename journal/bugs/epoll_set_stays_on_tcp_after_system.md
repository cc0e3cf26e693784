# An epoll set stayed on TCP once its server had run a command

**Found by.** A model, which recorded it as the price of that fix.

**How it showed.** After `system("true")`, no socket in a set without `EPOLL_CLOEXEC` used a ring again. Release 0.3.0 had no such
cost.

**Cause.** The fix for [a grandchild](grandchild_on_inherited_epoll_set_hears_nothing.md) took every program that ended with the set to
have left it to a child.

**Fix.** The guest [looks for the set's heirs](../finding-a-sets-heirs.md), and rings return if there is none.

**Test.** `tests/bugs/sockets/epoll_set_stays_on_tcp_after_system.py`.
