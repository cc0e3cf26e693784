# With no agent, a command that inherits a set and its socket costs the connection

This bug is open.

**Found by.** A model, as what was left of [its fix](helper_resets_servers_connection_without_agent.md).

**How it shows.** The agent is away, and bytes are unread in a ring. The server runs a command that inherits both the socket and an epoll set that watches it. After 5 s the
connection is reset.

**Cause.** The command has no watch in that set, so only the kernel can wake it, and the kernel lacks the bytes.

**Why it stays.** Nothing tells a helper that ignores both from a successor that takes over the event loop. That one would wait for ever for a request
that its client has sent. An error is the safer answer. `SOCK_CLOEXEC` or `EPOLL_CLOEXEC` avoids it.

**An attempt.** Leaving out the reset, as for [a child's new registration](childs_new_registration_resets_with_agent_away.md), did not help: the connection was still reset.

**Fix.** [The recall](../recall.md). The unread bytes stay in the ring until they are read or recalled, so nothing is reset. With no agent, [another holder may get them late](idle_writers_bytes_wait_for_agent.md).

**Test.** `tests/bugs/epoll/heir_of_set_and_socket_resets_without_agent.py`, which is expected to fail.
