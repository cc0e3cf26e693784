# An epoll set stays on TCP once its server has run a command

**Found by.** A model, which recorded it as the price of that fix.

**How it showed.** After `system("true")`, no socket in a set without `EPOLL_CLOEXEC` used a ring again. Release 0.3.0 had no such
cost.

**Cause.** The fix for [a grandchild](grandchild_on_inherited_epoll_set_hears_nothing.md) takes every program that ends with the set to
have left it to a child.

**Fix.** None, and the bug is open. [A search for such children](../finding-a-sets-heirs.md) was built and taken out again.
Closing the set for the command, as is done [for a JVM's helper](jvm_stays_on_tcp_after_one_command.md), is no cure: a shell may pass it to a program that wants it.

**Test.** `tests/bugs/sockets/epoll_set_stays_on_tcp_after_system.py`.
