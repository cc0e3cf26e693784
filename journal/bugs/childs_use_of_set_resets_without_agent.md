# A child's use of an epoll set cost its parent a connection

**Found by.** A model, as an independent tester. Release 0.3.0 has it too.

**How it showed.** The agent was stopped, and a request was unread in a ring. A forked child changed the set that it had inherited, or took it through `exec`.
After 5 s the parent's connection was reset.

**Cause.** As for [a command](helper_resets_servers_connection_without_agent.md), a hand-back for the set's sake failed, and that reset the connection.

**Fix.** The same rule holds. One wait of 5 s now covers all of the set's sockets. A failure still resets a connection whose registration one user has changed
behind another's back, since that one has no watch for it.

**Test.** `tests/bugs/epoll/childs_use_of_set_resets_without_agent.py`
