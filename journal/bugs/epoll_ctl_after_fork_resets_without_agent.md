# An epoll_ctl after a fork reset a connection with no agent

**Found by.** A model, as an independent tester of release 0.4.0. Release 0.3.0 has it too.

**How it showed.** An epoll server had forked a child that only exited. With the agent stopped or frozen, an `epoll_ctl` on a socket with unread ring bytes took 5 s
and reset the connection. With the agent running, 200 such forks left 10 of 20 busy connections on TCP for good.

**Cause.** A relative has no watch for another's change, and would miss its copy of the bytes. So the change had them handed back if any child had been started,
whether or not that child ever used the set.

**Fix.** The change does so only if another process uses the set. One that begins to use it later sees that it has missed a change, and then makes the hand-back itself.
Asking who holds the socket was the first idea, but a server's other threads make their changes while the child still lives.

The price is paid by [a later user that lacks the socket](child_without_socket_misses_event.md).

**Test.** `tests/bugs/epoll/epoll_ctl_after_fork_resets_without_agent.py`. The case `SharedEpoll.ChildFindsWhatItsParentChangedBeforeItsFirstWait` covers the later user.
