# A reload ended a hand-wired VM that awaited its address

**Found by.** A tester, a model.

**How it showed.** A container with a tenant and no network was added with `--address`, before it had a link. A reload removed its VM.

**Cause.** The agent took an address that the namespace lacked for one that the container had lost.

**Fix.** It leaves alone a VM that has only an operator's addresses. A further address of a container that has a network is still dropped at a reload if no link has it by then, since nothing tells it from one that has gone.

**Test.** `tests/bugs/containers/reload_ends_hand_wired_vm_that_awaits_its_address.py`
