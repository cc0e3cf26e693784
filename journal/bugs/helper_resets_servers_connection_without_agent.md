# A command that inherited an epoll set cost its server a connection

**Found by.** A model, as an independent tester. Release 0.3.0 has it too.

**How it showed.** The agent was stopped, and a request was unread in a ring. The server ran `system`, with a set from plain `epoll_create`. After 5 s its own
connection was reset, although the command did not get the socket.

**Cause.** A set's unread bytes are handed back so that its other users hear of them, and every hand-back that failed reset the connection.

**Fix.** Such a failure now costs nothing unless the socket has changed hands. Its holders all have watches, and report and read the saved bytes. A program that has
only the set misses that event, but could not have read the bytes. The call still waits 5 s for the agent.

**Test.** `tests/bugs/passing/helper_resets_servers_connection_without_agent.py`
