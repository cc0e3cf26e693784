# The note of a finished crash reset later connections

A model found it before release, as a tester of [the fix that added such notes](killed_worker_leaves_dead_sockets_answering.md). A VM's `--pid` ended while its server lived on, and the agent
was stopped within 0.2 s. The next agent reset the connections that the server had accepted since.

**Cause.** A stopping worker waited until the dead VM's sockets were reset, but the note was deleted only at the end of that VM's whole step.

**Fix.** The note is deleted before the worker is told that the work is done. A worker that is killed in the middle of the resets still leaves it, as it must.

**Test.** `tests/bugs/crashes/stale_silencing_resets_later_connections.py` repeats the race for a minute. It showed the bug in four runs of four, by round 26.
