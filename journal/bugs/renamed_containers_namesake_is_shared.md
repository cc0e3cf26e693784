# A renamed container's namesake got the shared tenant

**Found by.** A model, as a lead that we then ran.

**How it showed.** `db` had the tenant red by `vm add`, and was renamed. A new `db` was in the shared tenant, and not in one of its own. So was a replacement
under the later name. And when the operator let the new `db` out into the shared tenant, the renamed one lost red at its next start.

**Cause.** A grant had only the VM's name, and the new container's VM was `db-2`. To give a container the default tenant erased every grant with its name.

**Fix.** A grant also keeps each name under which its container has started, with no number added. The default tenant takes only the name from other containers' grants.
A name that a container has had only while it ran is never seen, since Podman does not tell its runtime of a renaming.

**Since then.** The first form of [declared tenants](../declared-tenants.md) brought this back. `Tenants::guard_name` now keeps those names.

**Test.** `tests/bugs/isolation/renamed_containers_namesake_is_shared.py`
