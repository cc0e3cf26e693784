# No reload worked after a downgrade

A model found it, as an independent tester of release 0.3.0. After going back to 0.2.0, `agent reload` never returned.

**Cause.** The newer supervisor sent SIGHUP, which a worker of 0.2.0 blocks.

**Fix.** It sends SIGTERM to a running worker that does not catch SIGHUP. See [reloads](../reloads.md).

**Test.** `tests/bugs/upgrades/reload_hangs_after_downgrade.py` shows it.

The script now makes the same steps with 0.4.0.
