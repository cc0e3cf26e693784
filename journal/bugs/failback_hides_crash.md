# A failback hid a later crash

A model found it, as an independent tester of release 0.3.0. A standby took a paused primary's floating address and gave
it back. When the primary crashed later, connections to that address got no error.

**Cause.** The primary's claim had yielded for good, and its repeated `vm add` was skipped because it changed nothing.

**Fix.** A claim resumes when the winner withdraws, and `vm add` is skipped only if the fleet has all of the VM's
addresses as its own.

**Test.** `tests/bugs/migration/failback_hides_crash.py` shows it.
