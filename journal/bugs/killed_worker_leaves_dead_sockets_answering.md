# A worker that dies just after a crash leaves the dead VM's sockets answering

**Found by.** A model, as an independent tester.

**How it showed.** As in [the reload's case](reload_after_crash_leaves_sockets_answering.md), with the worker killed in place of the reload.
It takes a VM whose programs outlive its crash. Its partners get no error until those programs are killed.

**Cause.** Nothing records that the dead VM's sockets have yet to be reset.

**Fix.** None yet. The stored state would have to keep each dead VM until its thread has finished, and the next worker would have to spare a
next run in the same namespace. A mistake there resets a living VM's connections, and there was no time to test it.

**Test.** `tests/bugs/crashes/killed_worker_leaves_dead_sockets_answering.py`
