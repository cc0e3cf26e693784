# A short-lived container undid the removal of a discovered VM

**Found by.** A tester, a model.

**How it showed.** The operator removed a discovered VM. A container that named a tenant came and went there, and the VM was back.

**Cause.** Since [an earlier fix](tool_container_ends_discovered_vm_for_good.md), discovery looks again after such a container.

**Fix.** It does not if the VM was removed by command.

**Test.** `tests/bugs/containers/tool_container_undoes_removal_of_discovered_vm.py`
