# The loader ran the wrong program after a rollback

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** A static service that had started during a rollback to 0.3.0 executed a tool after the next upgrade, and its own file ran again.

**Cause.** The older loader left `NEARWIRE_PROGRAM_FD` in the service's environment, and the newer one believed it.

**Fix.** The loader believes that variable only if it comes after `NEARWIRE_PROGRAM`, where this release puts it. The older release adds the path
last.

**Test.** `tests/bugs/upgrades/rollback_and_upgrade_runs_the_wrong_program.py`

The script now makes the same steps with 0.4.0.
