# A checkpoint reset connections

A model found it, as an independent tester.

**How it showed.** `podman container checkpoint --tcp-established` reset the container's partner, where runc keeps the connection.

**Cause.** The engine deletes a container after its checkpoint, and the runtime reported that as the container's end.

**Fix.** The runtime waits for the checkpoint, and after one that has stopped the container it removes the VM with no resets.

**A wrong test.** Its first version failed once under load. Podman brings the address up before CRIU makes the sockets, and a packet in between
draws a reset from the kernel. Plain runc fails in the same way if that gap is widened. The client now drops resets while the restore runs.

The second version failed on overloaded cores. `redis-cli` sets a keepalive that gives up after 30 s of silence, and there the emulated checkpoint and
restore took longer. The client's kernel ended the connection with `ETIMEDOUT`, as it does under plain runc. The test now raises the
socket's `TCP_KEEPCNT`, so the same keepalives go out and only a reset can end the connection.

**Test.** `tests/bugs/migration/checkpoint_resets_connections.py`
