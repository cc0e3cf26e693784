# podman network reload reset a running container's connections

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** With the plugin chained, a reload of the network reset connections that it keeps without the plugin.

**Cause.** A reload is a DEL and an ADD, and DEL declared the container dead at once.

**Fix.** At first, DEL of a running container gave its address 1.4 s to answer again. Now the plugin
[knows a reload by its caller](slow_network_reload_resets_connections.md).

**Test.** `tests/bugs/containers/cni_network_reload_resets_connections.py`
