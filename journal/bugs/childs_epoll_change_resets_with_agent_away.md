# A child's `epoll_ctl` reset a connection with no agent

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** A request was unread and the agent frozen. A forked child added `EPOLLOUT` to the socket's registration, and the connection was reset.

**Cause.** Any change behind another user's back needed a hand-back, and a failure reset the connection.

**Fix.** A failure now does so only if the other's old watch would miss the unread bytes. Otherwise that watch goes on reporting them, even after a removal.
[The other changes](childs_new_registration_resets_with_agent_away.md) are still open.

**Test.** `tests/bugs/epoll/childs_epoll_change_resets_with_agent_away.py`
