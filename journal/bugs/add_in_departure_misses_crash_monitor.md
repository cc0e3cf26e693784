# `vm add` in a departure never reached crash detection

A model found it, as an independent tester.

**How it showed.** A departed VM gained an address, and a partner on it got no error at its crash. One gave an address up, and its next owner was reset. One got a new `--pid`, and was reset at the old process's end, or went back on rings if no incarnation was given.

**Cause.** The registry told the crash monitor nothing of a VM that stays away, since an announcement would take it back from its new host. A new `--pid` always meant a new run.

**Fix.** `CrashMonitor::amend` changes only the records that still place the VM here, and keeps them departed. Only a command takes an address away: a runtime also reports addresses that the VM takes along. A new process is the same run while the old one lives.

**Test.** `tests/bugs/migration/add_in_departure_misses_crash_monitor.py`
