# A reload discovers a VM that has migrated away

A model that was testing the system found it.

**How it showed.** With discovery on, a VM departed, arrived on another host, and was removed at its source. Its old namespace was not deleted yet,
and had its link down. A reload of the source's agent registered that namespace again. The VM then crashed on its new host, and its partner got no
error. Once the old namespace had been deleted, a crash was reported again.

**Promise.** A crashed VM's partner gets an error within 2 s, and `vm remove` ends a VM's registration when it has left.

**Cause.** Only `vm remove --crashed` put a namespace among those that discovery must leave alone. After a plain removal, just the worker's own list
of followed namespaces kept it out. The next worker admitted it, which claimed the address for the old host.

**Fix.** Any removal by command stores the namespace, in the list that crashes already used, so the records keep their form. A new worker leaves it
alone if a running VM has one of its addresses, and otherwise discovers it as before.

**Cost.** While such a namespace stays mounted, a new worker reads its counters four times a second, to see whether it starts a next run. A namespace
that an earlier release removed is not on the list.

**Test.** `tests/bugs/agent/reload_rediscovers_vm_that_has_left.py`.
