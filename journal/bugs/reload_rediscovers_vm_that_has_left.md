# A reload discovers a VM that has migrated away

This bug is open. A model that was testing the system found it.

**How it showed.** With discovery on, a VM departed, arrived on another host, and was removed at its source. Its old namespace was not deleted yet,
and had its link down. A reload of the source's agent registered that namespace again. The VM then crashed on its new host, and its partner got no
error. Once the old namespace had been deleted, a crash was reported again.

**Promise.** A crashed VM's partner gets an error within 2 s, and `vm remove` ends a VM's registration when it has left.

**Cause.** Only `vm remove --crashed` puts a namespace among those that discovery must leave alone. After a plain removal, just the worker's own list
of followed namespaces keeps it out. The next worker admits it, which claims the address for the old host.

**A possible cure.** Remember the namespace after any removal, or never discover one whose address has a running owner.

**Test.** `tests/bugs/operator/reload_rediscovers_vm_that_has_left.py`, which is expected to fail.
