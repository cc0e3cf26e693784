# With a full disk, a restart took a VM that had migrated away and back for crashed

**Found by.** A model, as an independent tester.

**How it showed.** With no fleet and a full state folder, a VM came back with its old incarnation and a new `--pid`, and the agent was
restarted. The VM was gone from `vm list`, and while it was paused its partners got `ECONNRESET`.

**Cause.** state.json is overwritten in place on a full disk, but the fleet's files stay stale. The new worker knew a stale record only by
its incarnation, so it took the old process's end for this run's crash.

**Fix.** A stored record whose process has ended takes the process that the registry has for that incarnation, if that is another one and is
running.

**Cost.** None.

**Test.** `tests/bugs/migration/full_disk_and_restart_drop_returned_vm.py`
