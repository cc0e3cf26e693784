# A child's negative timeout did not reach its parent

A model, working as an independent tester of release 0.4.0, found it.

**How it showed.** A forked child set a negative `SO_RCVTIMEO` and exited. Once rings were back, its parent's read waited,
where TCP gives `EAGAIN`.

**Cause.** The kernel shows such a timeout as 0, which otherwise means none. So only the process that set it knew.

**Fix.** A holder of a socket that has been shared leaves a mark when it sets such a timeout, for either direction, and keeps
the mark current from then on. The others look for it whenever they read the timeouts from the kernel.

**Test.** `tests/bugs/fork_and_exec/childs_negative_timeout_blocks_parent.py`.
