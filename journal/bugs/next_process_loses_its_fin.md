# The failure for which CI refused 0.6.0

**Found by.** CI, in `test_libc_front_end[migrating]` of both builds. In the one log that we have, `Closing.WriteAfterCleanCloseLeavesEpipePending` wrote behind its peer's close, and `poll` showed no error.

**Wrong guesses.** The last change, near `RLIMIT_AS`, was the suspect, and then the migration. But the log names no step, so this was the case's first run, which has no migration. We also suspected the pacing of BBR. That case alone passed 1,200 times on three busy cores.

**Cause.** It needs a neighbour. Each case is a new process with the same descriptor numbers. When the one before it exited on rings, the agent looked for heirs by borrowing that number from every process of the VM.
It so held the new process's socket across its `close`, and the FIN or the reset came late. Mixed with cases that exit on rings, the same line failed once in about 280 rounds, with no migration at all. The peer's `close` had then had no effect yet.
The state `migrating` starts the most processes, which is why it failed there. The plain build's log is lost, so the same cause there is inferred.

**Fix.** The agent borrows only a socket that it has found by its inode, and only if its process had forked.

**Test.** `tests/bugs/epoll/search_for_heirs_keeps_strangers_sockets_open.py` shows the same loan.
