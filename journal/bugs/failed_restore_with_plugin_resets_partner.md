# With the CNI plugin, a failed restore reset the container's partners

**Found by.** A model, as an independent tester of the operator's tools.

**How it showed.** A second restore brought back no connection.

**Cause.** The plugin's ADD ended the wait for the VM, so its DEL counted as a crash.

**Fix.** The agent puts off the registration of a namespace that has an awaited address and no container yet. The first container's runtime then says whether it is a restore.

**What is left.** With discovery on, the namespace is registered at once, as before.

**Test.** `tests/bugs/migration/failed_restore_with_plugin_resets_partner.py`
