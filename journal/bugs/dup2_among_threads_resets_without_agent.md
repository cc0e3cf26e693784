# With no agent, a dup2 among threads costs a connection with unread ring bytes

This bug is open.

**Found by.** A model, as an independent tester. Release 0.3.0 has it too.

**How it shows.** The agent is away, and a process with threads puts such a socket in the place of another open file. After 5 s the connection is reset.

**Cause.** Another thread may have begun a call on that number and be about to enter the kernel. It would read the socket past the guest's bytes, so those must be handed back first.

**Why it stays.** Calls on files that the guest does not follow leave no note, so there is no telling that none is under way. Noting them would cost every `read` of every
file. Failing the `dup2` would keep the connection, but a program that does not check it would go on with the wrong file.

**An attempt.** Without the hand-back the script passes, but nothing then stops such a read. We also weighed asking `/proc` whether every other thread sleeps in an unrelated call.
That cannot see a read which will restart after a signal's handler. Both trade an error for bytes out of order, so we kept neither. That harm is reasoned, and was not shown.

**Fix.** [The recall](../recall.md). The unread bytes stay in the ring until they are read or recalled, so nothing is reset.

**Test.** `tests/bugs/descriptors/dup2_among_threads_resets_without_agent.py`, which is expected to fail.
