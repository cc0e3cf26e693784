# A restored container was never registered

A model found it, as an independent tester.

**How it showed.** After `podman container restore` it stayed on TCP, and its crash would have gone unreported.

**Cause.** The runtime registered at `start`, which a restored container never gets.

**Fix.** It waits for a detached `restore`, and registers the container then.

**Test.** `tests/bugs/migration/checkpoint_resets_connections.py`
