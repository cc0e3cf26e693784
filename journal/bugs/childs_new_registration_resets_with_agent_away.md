# A child's new registration resets a connection with no agent

**Found by.** A model, while it fixed a tester's find.

**How it showed.** A request is unread and the agent frozen. A forked child removes the socket from the set that its parent uses, and adds it again. The connection is reset.

**Cause.** The parent has no watch for the new registration, so the kernel needs the bytes. Only the agent can hand them back.

**Before the recall.** There was no fix. This is what remains of [a wider bug](childs_epoll_change_resets_with_agent_away.md). The parent would have to be woken, and to rebuild its watches from the kernel's list.

**An attempt.** We left the reset out when the hand-back fails, and the script passed. But where the child added `EPOLLIN` to a registration that lacked it, the parent's wait then heard nothing of the request.
A hang is worse than an error, so we did not keep it.

**Fix.** [The recall](../recall.md). The unread bytes stay in the ring until they are read or recalled, so nothing is reset. With no agent, [another holder may get them late](idle_writers_bytes_wait_for_agent.md).

**Test.** `tests/bugs/epoll/childs_new_registration_resets_with_agent_away.py`
