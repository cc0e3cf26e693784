# An epoll watch with no events misses a death while the agent is away

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** With the agent frozen, a peer was killed on unread ring bytes. A watch with an empty mask got its error only once
the agent ran again.

**Cause.** The kernel sees a FIN, which raises nothing for that mask.

**Fix.** None, and the bug is open. The guest could add `EPOLLRDHUP` to the kernel's registration. But that would show in a set that is
nested, polled or inherited, and would fire for ever after a clean FIN unless it were taken out in time. Sealing such a socket's rings
does nothing for bytes that are unread already.

**Test.** `tests/bugs/epoll/epoll_for_errors_misses_death_with_agent_away.py`.
