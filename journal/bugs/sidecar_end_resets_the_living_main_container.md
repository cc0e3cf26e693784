# A sidecar's end reset the living main container

A model found it, as an independent tester of release 0.3.0. The main container had been restarted with its address in
a new namespace.

**Cause.** Every socket that had last been heard before the death's date was reset unasked.

**Fix.** [A socket is reset only when its own connection stays silent](../asking-before-a-reset.md).

**Test.** `tests/bugs/containers/sidecar_end_resets_the_living_main_container.py` shows it.
