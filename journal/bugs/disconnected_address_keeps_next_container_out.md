# A disconnected address kept the next container out

A model found it, as an independent tester.

**How it showed.** After `podman network disconnect`, the next container at that address was refused, and its crash was never reported.

**Cause.** Without the CNI plugin nobody tells the agent of a disconnection.

**Fix.** Before it refuses an address, the agent looks whether the container that has it on record still has it, and still runs. If not,
that address ends.

**Test.** `tests/bugs/containers/disconnected_address_keeps_next_container_out.py`
