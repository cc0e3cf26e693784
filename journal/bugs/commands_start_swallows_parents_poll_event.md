# Starting a command used up its parent's poll event

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** A daemon polled its mount table by a descriptor that commands inherit. After it ran one, it missed a change.

**Cause.** Each new program's guest polled its descriptors to learn which were open. A mount table tells of a change only to the first poll.

**Fix.** The guest lists `/proc/self/fd`, or asks `fcntl` about each number where that fails. It also tells an inherited epoll set by its name, since a trial wait polls the set's files.

**Test.** `tests/bugs/fork_and_exec/commands_start_swallows_parents_poll_event.py`
