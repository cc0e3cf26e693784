# With the CNI plugin, a new container was taken for a restored one

**Found by.** A model, as an independent tester of the operator's tools.

**How it showed.** It had a checkpointed container's address, whose partners then never got an error.

**Cause.** Any ADD at an awaited address got the awaited incarnation.

**Fix.** The agent puts off the registration of a namespace that has an awaited address and no container yet. The first container's runtime then says whether it is a restore.

**What is left.** With discovery on, the namespace is registered at once, as before.

**Test.** `tests/bugs/migration/plugin_takes_new_container_for_restored_one.py`
