# A full /run ended migrations after a few hundred

**Found by.** A model, as an independent tester of [the agent's new structure](../breaking-the-new-agent.md). Release 0.4.0 is right.

**How it showed.** With `/run` full, one VM departed and arrived 461 times. The next `depart` failed, and a new worker knew nothing of the later
changes.

**Cause.** Each change is appended, and the log had 256 KiB set aside. Compacting it needed a new file, for which there was no room.

**Fix.** The log is compacted into a twin file that already has its room.

**Test.** `tests/bugs/agent/full_run_ends_migrations.py`
