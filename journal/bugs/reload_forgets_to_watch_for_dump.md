# If the agent reloads between a plain `vm depart` and CRIU's dump, the VM's partners are reset 1.4 s after the dump

**Found by.** A model, as an independent tester of the operator's tools.

**Promise.** docs/migration-reference.md: the agent notices CRIU, and may miss only "a short dump while dozens of VMs have departed". O10: a reload
drops no connection.

**How it shows.** `vm depart`, `agent reload`, and a real `criu dump` of the VM's `--pid`. The partner gets ECONNRESET.

**Cause.** `watch_for_dump` in src/agent/daemon/checkpoints.cpp starts only from the command `detach`. A new worker starts none for the departed VMs
that it restores.

**Runs.** The bug showed in each of the tester's runs. Control: kept. Plain TCP sends nothing here, and was not run. The trigger also showed it on
Debian's kernel with Debian's CRIU, in the emulator.

**Fix.** A new worker watches each departed VM that is not yet awaited. It also resets no connection in one that is.

**Test.** `tests/bugs/migration/reload_forgets_to_watch_for_dump.py`
