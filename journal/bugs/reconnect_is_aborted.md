# A new connect to a crashed VM was aborted

A model found it, as an independent tester of release 0.3.0. A client dialled again after its error, and the agent
ended that call before the VM was back.

**Cause.** A connect's age was taken at the most that doubling repeats allow. Since Linux 6.5 the first repeats are
linear, so a call made after the death looked older than it.

**Fix.** Its age is taken at the least: a second for each repeat, and the part of the present wait that has passed.

**Test.** `tests/bugs/crashes/reconnect_is_aborted.py` shows it.
