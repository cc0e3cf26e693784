# A container lost its program's file capability

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A non-root program with `cap_net_bind_service` could not bind port 53 under `no-new-privileges`, which is how CoreDNS runs.

**Cause.** The wrapper made runc execute the launcher. That exec dropped the permitted capabilities, and the program's own exec could not gain them again.

**Fix.** runc executes the program itself. One with file capabilities never gets the launcher. [The entry on entry points](../entry-points.md) has the rule.

**Test.** `tests/bugs/containers/file_capability_lost_with_no_new_privileges.py` and `tests/containers/test_entry_points.py`
