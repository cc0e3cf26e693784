# A connect during a container's restart was reset

A model found it, as an independent tester of release 0.3.0. A client dialled half a second after the stop, and got an
error where runc lets it connect.

**Cause.** A connect's age was taken at the most that doubling repeats allow. Since Linux 6.5 the first repeats are
linear, so a call made after the death looked older than it.

**Fix.** Its age is taken at the least: a second for each repeat, and the part of the present wait that has passed.

**Test.** `tests/bugs/containers/connect_during_a_restart_is_reset.py` shows it.
