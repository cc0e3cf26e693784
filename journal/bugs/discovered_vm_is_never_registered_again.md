# A discovered VM was never registered again after its crash

A model found it, as an independent tester.

**How it showed.** After `vm remove --crashed`, the next run in the same namespace stayed on TCP, and the report of its crash reset nothing.

**Cause.** Discovery registers a namespace only when it is first mounted.

**Fix.** After that report it reads the namespace's count of TCP connections four times a second, and registers it when that rises. Doing so at
once or after a fixed time would be simpler, but would claim the addresses for a dead namespace, perhaps against a next run on another host.

**Test.** `tests/bugs/agent/discovered_vm_is_never_registered_again.py`
