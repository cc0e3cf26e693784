# The next run of a VM that was still registered ignored its declaration

**Found by.** A model that tested the operator's tools.

**How it showed.** `vm add --incarnation 2` left a VM in the empty tenant, although it had been declared as red during its first run.

**Cause.** Any `vm add` for a registered namespace kept its tenant, without asking whether it was the same run.

**Fix.** A higher incarnation or another `--pid` counts as a start, and a start asks the declarations.

**Test.** `tests/bugs/isolation/next_run_of_registered_vm_ignores_declaration.py`.
