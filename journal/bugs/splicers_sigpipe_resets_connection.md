# A splicer's `SIGPIPE` reset the connection

**Found by.** A model, as a tester of the fix for [killed_splicer_repeats_bytes](killed_splicer_repeats_bytes.md). No release had it.

**How it showed.** A child spliced unread ring bytes into a pipe with no reader, and died of `SIGPIPE`. Its parent then read `ECONNRESET`,
where TCP gives the bytes. The socket was in an epoll set, so the splice had made no hand-back.

**Cause.** `Pipe::move` marks the socket while it splices. The signal killed the child before it could remove the mark,
so the parent could not tell that no byte had moved.

**Fix.** The guest blocks `SIGPIPE` until it has called the splice off. Each splice of saved bytes makes two more system calls.

**Test.** `tests/bugs/fork_and_exec/splicers_sigpipe_resets_connection.py`
