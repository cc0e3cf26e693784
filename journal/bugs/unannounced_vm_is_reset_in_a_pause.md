# A VM that is paused before it is announced is taken for dead

A model found it, by reading release 0.3.0. It is open.

**Cause.** Its process at the source has ended, no agent knows of its new one, and it answers nothing.

**Why it stays.** A VM that dies in a migration looks exactly so, and its partners are owed an error within 2 s. The half of
this that a queue caused [is cured](../asking-the-peers-agent.md#a-vm-that-may-be-anywhere).

**Test.** `tests/bugs/fleet/unannounced_vm_is_reset_in_a_pause.py` shows it, and is marked as open.
