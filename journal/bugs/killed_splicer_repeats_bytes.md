# Bytes came twice after a holder was killed in a splice

A model, working as an independent tester of release 0.4.0, found it.

**How it showed.** A forked child spliced a connection's unread ring bytes into a pipe, and was killed. Its parent emptied
the pipe and read on from the socket. It got the last splice's bytes twice, and a clean end of file.

**Cause.** Saved bytes entered the pipe by one system call, and were counted as read by a later one.

**Fix.** If other holders share the saved bytes, the first splice has them handed back, and the kernel then moves and counts
them in one step. If no agent does that, the guest splices as before, but first leaves a mark on the socket. The call that
counts the bytes also removes the mark. A holder that takes the turn and finds the mark resets the connection, since nobody
can tell how many bytes the pipe got.

Counting first was not built, since it would turn the repeat into a gap. The first splice of a shared socket now waits for
the agent, for 5 s if that is frozen. Each read of saved bytes makes one more system call.

The first version handed back for every shared socket. Generated sequences then found an extra edge-triggered event, which
a hand-back raises. So a process that has the socket in an epoll set does without, and its death in a splice is a reset.

**Test.** `tests/bugs/fork_and_exec/killed_splicer_repeats_bytes.py`.
