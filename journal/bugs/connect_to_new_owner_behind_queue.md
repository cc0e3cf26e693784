# A connect to an address's new owner was aborted behind a queue

A model found it, as an independent tester of release 0.3.0. TCP would have connected once the queue had drained.

**Cause.** A connect's age was taken at the most that doubling repeats allow. Since Linux 6.5 the first repeats are
linear, so a call made after the death looked older than it.

**Fix.** Its age is taken at the least: a second for each repeat, and the part of the present wait that has passed.

**Test.** `tests/bugs/crashes/connect_to_new_owner_behind_queue.py` shows it.
