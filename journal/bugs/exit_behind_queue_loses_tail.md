# An exit behind a queue lost the last bytes

A model found it, while it fixed [the same loss in a pause](exit_in_readers_pause_loses_tail.md). Release 0.3.0 has it too. With a queue of 0.5 s in front of either
host, a reader got 0.13 of 2 MB and then `ECONNRESET`.

**Cause.** A closed socket had 0.1 s to answer. Only a container's got longer, and only behind a queue of the reader's own host.

**Fix.** A question counts as unanswered only once the dead VM's host has answered [something that left after it](../what-a-dead-vm-leaves.md).

**Test.** `tests/bugs/crashes/exit_behind_queue_loses_tail.py`
