# A close or an exit on an unread request read as a clean end

A model, working as a tester of the draft of 0.6.0, found it.

**How it showed.** A server that had once run a command closed on an unread request while the agent was frozen, and its client read an
end of file. So did the client of any server that exited while packets were dropped. TCP sends a reset.

**Cause.** The guest set reset-on-close only at a `close`, and only if the process had started no child since it made the socket.

**Fix.** One function sets it for `close`, exit and `exec`, and a child that goes on with the socket takes it back. See ../closing.md.

**Test.** `tests/bugs/sockets/end_on_unread_request_reads_as_clean_end.py` tries each ending after four kinds of child.
