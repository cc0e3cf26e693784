# Each reload reported a failure after going back

A model found it, as an independent tester.

**How it showed.** After going back to 0.3.0 by a reload, every later reload took effect and exited with 1, until the agent was restarted.

**Cause.** The supervisor stays of this release, and gave the old worker its own default for `probe_seconds`, which is 30. The old command expects 60, and takes any difference for a failure.

**Fix.** The supervisor passes that setting on only if somebody has set it. Leaving out any value that equals the default would have lost an explicit 30.

**Test.** `tests/bugs/upgrades/reload_fails_after_going_back.py`

The script now makes the same steps with 0.4.0.
