# A restarted VM kept the tenant of an earlier declaration

**Found by.** A model that tested the operator's tools.

**How it showed.** A VM was declared as red and then as blue. Its next run in the same namespace was red, and took rings with red VMs.

**Cause.** A declared tenant was stored as an order for the namespace, which could not be told from one of `--tenant`.

**Fix.** The order says that it came from a declaration, and yields at the next run to the declaration of that day. So does an unknown tenant.

**Test.** `tests/bugs/isolation/restarted_vm_ignores_new_declaration.py`.
