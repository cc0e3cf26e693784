# A `CLONE_VM` child reset its parent's signal handlers

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** After a helper had reset its own handlers, the parent spun for ever at its next SIGTERM.

**Cause.** The guest keeps the program's handlers in memory, which that child shares, while the kernel gives it its own.

**Fix.** A child that runs beside its parent with `CLONE_VM` and no `CLONE_SIGHAND` makes the guest stand aside first. The process stays on
TCP.

**Test.** `tests/bugs/signals/clone_vm_child_resets_parents_handlers.sh`
