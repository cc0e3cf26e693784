# A deleted container left its tenant on its namespace

**Found by.** A model, as an independent tester of [the fix](arrival_after_plugin_loses_tenant.md) that caused it.

**How it showed.** A later `vm add` of that namespace joined the tenant.

**Cause.** The agent kept an ADD that it had put off, even after the DEL.

**Fix.** The removal of a namespace's last enrolment drops it.

**Test.** `tests/bugs/migration/deleted_put_off_container_leaves_its_tenant.py`
