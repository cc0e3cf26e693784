# A failed `vm depart` took effect later

A model found it, as an independent tester of release 0.3.0. The agent was frozen, the command timed out, and the VM was
off rings for good once the agent ran again.

**Cause.** The agent carried out every change whose caller had gone.

**Fix.** It drops such a departure, since its caller has taken it to have failed.

**Test.** `tests/bugs/migration/failed_depart_takes_effect_later.py` shows it.
