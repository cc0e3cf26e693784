# With the CNI plugin, a restored container missed its peer's crash

**Found by.** A model, as an independent tester of the operator's tools.

**How it showed.** The peer died during the move, and the container's read never ended.

**Cause.** The VM arrived at the ADD, while its namespace was empty, so nobody checked the restored sockets.

**Fix.** The agent puts off the registration of a namespace that has an awaited address and no container yet. The first container's runtime then says whether it is a restore.

**What is left.** With discovery on, the namespace is registered at once, as before.

**Test.** `tests/bugs/migration/restore_with_plugin_misses_peers_crash.py`
