# An order beside a reused sidecar id erases another VM's tenant

**Found by** a tester, a model, who read the last fixes of tenants. 1e9fc9a4 has the fault too.

**How it shows.** Under containerd, two VMs get tenants by `vm add`, each while a sidecar with the same id is in it. The first VM is in the default tenant after its next restart.

**Cause.** `note_grant` erases every grant that shares an id with the new one, and a sidecar's id counts although it is not random.

**Fix.** None was tried. Leaving such sidecars' ids out of a grant is left to try.

**Test.** `tests/bugs/isolation/order_beside_reused_sidecar_erases_other_tenant.py`.
