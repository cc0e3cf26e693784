# The target's death overruled a migration that was called off

A model found it, as an independent tester. The VM ran on at its source, but was dead on record. Its real crash gave no error, and a reload dropped it.

**Cause.** A host defends a death that it saw, and every other host yielded to that.

**Fix.** A host that has called the VM's migration off no longer yields: what died elsewhere was a copy. The target gives up after four rounds, as before.
Only the worker that took the call knows of it.

**Test.** `tests/bugs/migration/call_off_after_targets_death_is_overruled.py`
