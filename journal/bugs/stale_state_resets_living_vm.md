# Stale state files got a living VM's connections reset

A model found it, as an independent tester of release 0.3.0. The state folder was full, a VM was restarted and
registered again, and then the agent restarted. It took the first run's ended process for a crash that had just
happened, and reset the second run's connections.

**Cause.** Neither state.json nor the fleet's files could be replaced, and the guard against stale files needs one of
them to be fresh.

**Fix.** state.json keeps room for itself, and is overwritten in place when the disk is full. Files from an old backup,
which the script's argument `backup` restores, are stale all the same. There only asking each connection before it is
reset helps.

**Test.** `tests/bugs/crashes/stale_state_resets_living_vm.py` shows it.
