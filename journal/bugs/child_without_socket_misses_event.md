# A child without the socket misses its event

**Found by.** A model, with random programs on shared epoll sets. It is the price of [another fix](epoll_ctl_after_fork_resets_without_agent.md).

**How it showed.** A parent forked on unread ring bytes, and then added that socket to their set. The child closed its copy of the socket and waited on the set.
It got no event until the parent next used the set.

**Cause.** The hand-back is left to the process that joins the set, and that one no longer has the socket.

**Fix.** None, and the bug is open. At the change, such a child looks like one that will only exit. Handing back for each of those cost plain servers their rings, and with no agent
their connections. Doing so at the child's `close` would do the same to every server whose child closes its descriptors. The child cannot read the socket that it misses.

**Test.** `tests/bugs/epoll/child_without_socket_misses_event.py`.
