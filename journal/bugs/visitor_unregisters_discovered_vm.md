# A container's visit left a discovered VM unregistered

**Found by.** A model tester.

**How it showed.** `podman run --network=ns:...` ran a tool in a discovered namespace. Afterwards that VM was missing until a reload, and got no error when its peer crashed.

**Cause.** The container's registration replaced the discovered VM, and its end removed the replacement. Discovery looks only at namespaces that are new to it.

**Fix.** It looks at a namespace anew when the last container there ends. It does not if that VM had departed, or if the operator had removed it or given it a tenant.

**Test.** `tests/bugs/containers/visitor_unregisters_discovered_vm.py`
