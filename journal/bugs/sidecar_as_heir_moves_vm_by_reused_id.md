# A sidecar's reused id moves a restarted container to another VM's tenant

**Found by** a tester, a model, who read the fix for [a reload with such an id](reload_moves_vm_by_reused_sidecar_id.md).

**How it shows.** Under containerd, a sidecar is in one VM when the operator gives that a tenant. A later sidecar with the same id joins a second VM, whose container then restarts. The second VM is now in the first one's tenant. 1e9fc9a4 has the fault too.

**Cause.** A sidecar that outlives its container becomes the VM's heir, and `Orders::inherit` then counts its id among those of the VM's founders.

**Fix.** An heir's id that is not random counts only if the grant's VM was named after that container.

**Test.** `tests/bugs/isolation/sidecar_as_heir_moves_vm_by_reused_id.py`.
