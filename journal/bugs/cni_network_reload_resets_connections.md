# podman network reload reset a running container's connections

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** With the plugin chained, a reload of the network reset connections that it keeps without the plugin.

**Cause.** A reload is a DEL and an ADD, and DEL declared the container dead at once.

**Fix.** If the namespace still has processes, DEL lets the VM depart before it ends. It is then missing, and its partners keep their connections if
the address answers within 1.4 s. A longer gap still resets them, since a DEL that is final must give an error within 2 s.

**Test.** `tests/bugs/containers/cni_network_reload_resets_connections.py`
