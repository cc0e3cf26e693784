# An epoll watch with no events misses a death while the agent is away

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** With the agent frozen, a peer was killed on unread ring bytes. A watch with an empty mask got its error only once
the agent ran again.

**Cause.** The kernel sees a FIN, which raises nothing for that mask.

**Fix.** A set with such a watch sleeps for half a second at most, and then asks the kernel about each of those sockets that has ring bytes at stake. Adding `EPOLLRDHUP` to the kernel's registration
instead would have shown in a set that is nested, polled or inherited.

**What remains.** Only `epoll_wait` on that very set looks. A `poll` of it, or a wait on a set around it, does not.

**Test.** `tests/bugs/epoll/epoll_for_errors_misses_death_with_agent_away.py`.
