# A restarted container lost the operator's tenant

**Found by.** A model tester.

**How it showed.** After `podman stop` and `podman start`, a container that `vm add --tenant` had isolated was back in its old tenant.

**Cause.** Each start makes a new namespace.

**Fix.** It is that of [the wider bug](tenant_ends_with_namespace.md). We also read nerdctl's source, and did not run it. The versions that give a container its image's labels pass on only the keys that contain `nerdctl/`, so an image cannot choose its tenant there.

**Test.** `tests/bugs/isolation/restarted_container_loses_operators_tenant.py`
