# A restart took a migrated VM for crashed

A model found it, as an independent tester of release 0.3.0. A source's agent that restarted as a migration ended
sometimes reset the living VM's connections at once.

**Cause.** The monitor was told of the VM and of its departure in two steps, and its thread could see the process's end
between them.

**Fix.** They are one step, under one lock.

**Test.** `tests/bugs/migration/restart_takes_migrated_vm_for_crashed.py` shows it.
