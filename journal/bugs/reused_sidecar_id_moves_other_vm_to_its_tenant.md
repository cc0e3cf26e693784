# A reused id moved another VM to its tenant

**Found by.** A tester, a model.

**How it showed.** Under containerd, `debug` was in db's network when db got the tenant red. A later `debug` joined web, which moved to red.

**Cause.** Since [an earlier fix](restart_after_neighbour_loses_operators_tenant.md), a joiner's grant counts, and it was found by an id that is not random.

**Fix.** Such an id counts only for a container that starts a VM.

**Test.** `tests/bugs/isolation/reused_sidecar_id_moves_other_vm_to_its_tenant.py`
