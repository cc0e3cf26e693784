# A new worker waited for one VM

A model found it, as an independent tester of release 0.3.0. One process that held its memory lock kept the whole host
without an agent for 3 s after a worker's death.

**Cause.** A new worker looks into every VM before its loop starts, and waited 3 s for any of them.

**Fix.** It gives up on a VM once that look has slept for 100 ms without waking. That VM's channels are sealed, and only
its own departure waits. Recovering while the loop runs was rejected, because `drain` and every departure would still
have to wait for the looks.

**Test.** `tests/bugs/isolation/new_worker_waits_for_one_vm.py` shows it.
