# A container stayed departed if the agent was away as its backup ended

**Found by.** A model, as an independent tester of the operator's tools.

**How it showed.** It got no rings, and its crash gave its partner no error.

**Cause.** The runtime sent `arrive` once, and left no word for the next agent.

**Fix.** The runtime holds a lock that runc and CRIU inherit. The agent stores that the departure is for a dump, and calls it off once the lock is free, even if the runtime was killed or the agent was away.

**Test.** `tests/bugs/migration/restart_in_backup_leaves_vm_departed.py`
