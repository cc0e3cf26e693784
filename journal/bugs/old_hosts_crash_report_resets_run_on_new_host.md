# An old host's crash report reset the run on a new host

A model found it, as an independent tester of an earlier fix.

**How it showed.** A VM crashed while its agent was stopped, and restarted in the same namespace under another host's agent. `vm remove
--crashed` on the first host reset its connections.

**Cause.** That report did not look at the fleet's records.

**Fix.** It does nothing if any of the VM's addresses has a record that is not a death.

**Test.** `tests/bugs/migration/old_hosts_crash_report_resets_run_on_new_host.py`
