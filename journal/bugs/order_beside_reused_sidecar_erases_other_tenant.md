# An order beside a reused sidecar id erases another VM's tenant

**Found by** a tester, a model, who read the last fixes of tenants. 1e9fc9a4 has the fault too.

**How it shows.** Under containerd, two VMs get tenants by `vm add`, each while a sidecar with the same id is in it. The first VM is in the default tenant after its next restart.

**Cause.** `note_grant` erases every grant that shares an id with the new one, and a sidecar's id counts although it is not random.

**At first.** No fix was tried. Leaving such sidecars' ids out of a grant is left to try.

**Fix.** With [declared tenants](../declared-tenants.md), each subject has its own row, so none erases another. The first VM is alone after its restart, or in red if that is declared.

**Test.** `tests/bugs/isolation/containers_tenant_is_inferred.py`.
