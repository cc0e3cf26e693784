# The systemd drop-in dropped a service's own LD_PRELOAD

A model found it, as an independent tester of release 0.3.0. A unit that preloaded a library of its own lost it once it
had the drop-in, and nothing said so.

**Cause.** The drop-in assigned `LD_PRELOAD`, and systemd keeps only the last assignment.

**Fix.** `prepare-service` inherits the unit's value, appends Nearwire's library, and writes the result to the unit's
environment file. An earlier command removes the last start's file, so
that it sees the unit's value again. A unit's own
`NEARWIRE_SECCOMP_TRIAL=no` now wins too. systemd treats the file's name as a pattern, so the backslashes of an escaped
unit name are left out of it.

**Test.** `tests/bugs/services/drop_in_drops_the_services_own_preload.py` shows it, and
`tests/packaging/test_systemd.py` covers the escaped name and a change of the value.
