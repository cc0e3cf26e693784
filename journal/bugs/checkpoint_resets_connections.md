# A checkpoint reset connections

A model found it, as an independent tester.

**How it showed.** `podman container checkpoint --tcp-established` reset the container's partner, where runc keeps the connection.

**Cause.** The engine deletes a container after its checkpoint, and the runtime reported that as the container's end.

**Fix.** The runtime waits for the checkpoint, and after one that has stopped the container it removes the VM with no resets.

**Test.** `tests/bugs/debian/checkpoint_resets_connections.py`
