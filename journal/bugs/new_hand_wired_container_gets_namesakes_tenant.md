# A new hand-wired container gets its namesake's tenant

**Found by.** A tester, a model.

**How it shows.** `db` was wired by hand, got red by `vm add`, and was deleted. A new `db` names blue, and a plain `vm add` puts it in red.

**Cause.** Such a VM has no enrolment, so its grant goes by name alone, and its end counts as a crash.

**At first.** We ranked the container's choice first, and [a restart then lost the operator's tenant](hand_wired_restart_loses_operators_tenant.md). The grant needs the container's id, which was not built. `--tenant` avoids it.

**Fix.** With [declared tenants](../declared-tenants.md), a name gives no tenant. A container without a VM keeps its enrolments, so its own id counts.

**Test.** `tests/bugs/isolation/new_hand_wired_container_gets_namesakes_tenant.py`
