# A queue that filled after an exit lost the last bytes

A model found it, by tracing the simulation's false reset of seed 72005186. Release 0.3.0 has it too. The reader got 0.7 of 2 MB and then `ECONNRESET`.

**Cause.** What still answers at a dead VM's address is given up after 1.1 s of silence. That rule looked only for a queue of the judge's own, and only at the time of the death.
The rule for a missing VM looks at every host, at the time of the silence.

**Fix.** Both now use that one. It also spares a next owner whose announcement waits in the queue, which was the case in that seed and in five more.

**Test.** `tests/bugs/crashes/queue_after_exit_loses_tail.py`
