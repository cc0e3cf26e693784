# An epoll set stays on TCP once its server has run a command

**Found by.** A model, which recorded it as the price of that fix.

**How it showed.** After `system("true")`, no socket in a set without `EPOLL_CLOEXEC` used a ring again. Release 0.3.0 had no such
cost.

**Cause.** The fix for [a grandchild](grandchild_on_inherited_epoll_set_hears_nothing.md) takes every program that ends with the set to
have left it to a child.

**Fix.** The kernel counts every reference to the set's file, descriptors in flight included. The guest asks [the backstop](../backstop.md) whether its descriptor is the only one, and if so
there is no heir. A wait that is under way only raises the count, so an error is on the safe side. The set stays on TCP without the hook, if the server has two descriptors for it, or while a forked worker has one.

**Other options.** The agent could read the count with a BPF iterator, which would work without the hook too. It needs a new message and a wait for the agent, so we did not build it.
[A search for such children](../finding-a-sets-heirs.md) was built and taken out again.
Closing the set for the command, as is done [for a JVM's helper](jvm_stays_on_tcp_after_one_command.md), is no cure: a shell may pass it to a program that wants it.

**Test.** `tests/bugs/epoll/epoll_set_stays_on_tcp_after_system.py`.
