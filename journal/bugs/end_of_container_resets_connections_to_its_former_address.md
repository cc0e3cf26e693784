# A container's end reset connections to its former address

A model found it, as an independent tester of release 0.3.0. Another container had been given that address, and its
healthy connections were reset.

**Cause.** Every socket that had last been heard before the death's date was reset unasked.

**Fix.** [A socket is reset only when its own connection stays silent](../asking-before-a-reset.md).

**Test.** `tests/bugs/containers/end_of_container_resets_connections_to_its_former_address.py` shows it.
