# SO_LINGER was lost if another thread forked while it was set

A model, working as an independent tester of release 0.4.0, found it.

**How it showed.** A server set a linger of {1,0}, sent half an answer and closed, while another thread forked. Some clients
read a clean end of file.

**Cause.** `setsockopt` looked for saved bytes before it took the process's lock. If the fork saved the bytes and left the
slot in between, the new value was recorded nowhere, and the read of the last saved byte put the old one back.

**Fix.** The call looks again under the lock, and starts over if the bytes have been saved, or if another holder has frozen
the ring meanwhile. Two like faults were found by reading. The call read its value back from the kernel, where a writing
thread or the agent could just have put theirs, and now takes it from its argument. And the count of a new slot's bytes
changes `SO_OOBINLINE` for a moment, which now happens under the socket's lock for options.

**Test.** `tests/bugs/fork_and_exec/linger_set_beside_fork_is_lost.py`.
