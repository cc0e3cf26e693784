# An automatic registration undid `vm remove`

**Found by.** A model tester.

**How it showed.** After `vm remove`, a repeated ADD, a new network or a service's start registered the VM again. A removal during a leave did nothing, so the undoing brought the container back. A service's start also undid `vm add host --address`.

**Cause.** Each `add` from a runtime cleared the note of the removal, even one that then failed. The host's own VM had no such note, and `remove` looked only among the registered VMs.

**Fix.** A removal stands while one of the container's enrolments does. The host's namespace gets an order like a container's. A VM that a leave has let go can be removed.

**Test.** `tests/bugs/isolation/registration_undoes_removal.py`
