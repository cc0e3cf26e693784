# A quick disconnect and connect reset connections

A model found it, as an independent tester of an earlier fix.

**How it showed.** `podman network disconnect` and `connect`, with the same address, reset the container's connections. So did 0.3.0, but
not the code in between.

**Cause.** Only [a reload](slow_network_reload_resets_connections.md) was spared.

**Fix.** A disconnection's DEL is put off in the same way, until 1.2 s after the command has ended or until another container gets the
address. A final one gives its error that much later.

**Test.** `tests/bugs/containers/cni_reconnect_resets_connections.py`
