# Ended channels escaped the budget

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** Uploaders wrote and exited while their collector was slow to read. Shared memory grew to many times `budget`, and `status` showed
next to none.

**Cause.** A channel left the budget with its session, though its pages stayed for the reader.

**Fix.** If one process's session ends while the other has bytes to read, the agent keeps the channel and its claims until that reader has left it or
ended. New connections then stay on TCP sooner. A departure and a new worker still forget such channels, since the agent may map nothing of a departed
VM; each can exceed the budget once, by what it held. An inotify watch on the memfd would need no mapping, but root has only 128 instances for the
whole machine.

**Test.** `tests/bugs/memory/ended_channels_escape_the_budget.py`. [The rest](new_worker_forgets_ended_channels.md) has a script of its own.
