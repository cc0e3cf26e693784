# `doctor` passed a fleet whose keys differ

A model saw it, as an independent tester.

**How it showed.** It printed a warning and exited with 0, although no crash could be reported between the hosts.

**Cause.** The fleet's check was a warning.

**Fix.** It is a failure. A missing agent stays a warning, since `doctor` is also for a host on which none has been started yet.

**Test.** `tests/bugs/monitoring/doctor_passes_with_different_keys.py`
