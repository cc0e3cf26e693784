# A report of a crash misses a departed VM after lost state

A tester, a model, found it by reading. `vm remove --crashed` succeeds, and the partner is still blocked after 75 s.

**Cause.** An agent without its state knows no names, so the report makes it presume dead every VM without `--pid` that has not been added again.
A living one clears itself by answering. A departed VM may be paused and cannot answer, so `doubt_unregistered` leaves those out.

**Open.** No cure was built. By reasoning, including them would reset the connections of every healthy VM that is in transit from that host.
The fleet's records would have to carry a hash of the name, as [this bug](reported_vm_that_answered_gives_no_error.md) also needs.

We reasoned about two places for the hash that need no new format. In the low bits of an incarnation it would coarsen the clock that tells runs apart, so a quick restart on another host could pass for the same run.
In the place of the process it would look to release 0.4.0 like a dumped VM's time, or like a process.

**Test.** `tests/bugs/crashes/crash_report_after_lost_state_misses_departed_vm.py` shows it.
