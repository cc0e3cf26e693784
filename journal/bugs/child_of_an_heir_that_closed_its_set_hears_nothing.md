# The child of a program that closed an inherited epoll set hears nothing

**Found by.** A model, while fixing [the grandchild's case](grandchild_on_inherited_epoll_set_hears_nothing.md).

**How it showed.** A program gets a set through `exec`, starts a child, closes the set and lives on. The child waits on it, and misses ring
bytes of sockets that it does not hold.

**Cause.** A program that is seen alive with no epoll descriptor counts as done with the set.

**Fix.** None, and the bug is open. The kernel does not say who holds a set. Erlang's helper closes the set and then starts children, and
looks just the same, so the exact rule would keep all of Erlang on TCP.

**Test.** `tests/bugs/sockets/child_of_an_heir_that_closed_its_set_hears_nothing.py`.
