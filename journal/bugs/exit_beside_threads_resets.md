# An exit beside other threads sent a reset

A model, working as a tester of the draft of 0.6.0, saw it three times in a soak. The causes were then found by reading.

**How it showed.** A program exited while its threads wrote, and the peer got a reset in place of an end of file.

**Cause.** The exit ended each run, but another thread could take a new slot and begin one. It skipped a socket that the program had closed while
a call kept it open. And it did not wait for a writer that had set a run's linger just as the agent ended that run.

**Fix.** An exit holds off slots, as an `exec` does. It visits every socket that has a slot, and waits for a writer until the linger is the program's own.

**Test.** `tests/bugs/sockets/exit_beside_threads_resets.py` shows the first two causes.
