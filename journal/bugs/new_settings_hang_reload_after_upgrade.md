# A new setting made a reload hang after an upgrade

A model found it, as an independent tester of release 0.3.0. After an upgrade from 0.2.0, a reload with `homes = false`
never returned.

**Cause.** The old supervisor outlives an upgrade. It refused the key and kept the worker, and the command waited
without limit.

**Fix.** The worker passes the settings to its successor and ends by itself. The command waits 20 s at most. See
[reloads](../reloads.md).

**Test.** `tests/bugs/upgrades/new_settings_hang_reload_after_upgrade.py` shows it.
