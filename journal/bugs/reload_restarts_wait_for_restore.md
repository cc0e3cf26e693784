# Each reload of the agent starts a checkpointed VM's time limit afresh, so its partners' error is late by up to that limit

**Found by.** A model, as an independent tester of the operator's tools.

**Promise.** docs/migration.md: if nothing restores a checkpoint in time, its partners get an error.

**How it shows.** With a limit of 14 s and a reload after 11 s, the error comes after 26.6 s. After `vm remove` and a reload, `vm remove --crashed`
does not hasten it either. The script ends the VM's process and link in place of a real dump, after `vm depart --images`.

**Cause.** src/agent/fleet/departures.cpp:40 and rulings.cpp:48 count from `learned`, which a new worker sets to the time at which it read the store.

**Runs.** The bug showed in each of the tester's runs. Control: 15.5 s. Plain TCP gives no error at all.

**Fix.** The notice of a dumped VM's departure carries the time of the dump, which is thus stored and passed on with it.

**Test.** `tests/bugs/migration/reload_restarts_wait_for_restore.py`
