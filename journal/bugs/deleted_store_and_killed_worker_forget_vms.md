# Deleting /run/nearwire just before a worker dies loses the records

**Found by.** A model, as an independent tester of [the agent's new structure](../breaking-the-new-agent.md). Release 0.4.0 is right.

**How it showed.** `/run/nearwire` was deleted, and the worker was killed at once. The next one knew no VM. With 4 s between the two, nothing was
lost.

**Cause.** The store and the default state folder are both there, and the supervisor no longer has a copy. A worker notices the loss at its next
check, every 1.5 s.

**Not fixed.** It takes two accidents within 1.5 s. `vm add` and the switches must then be repeated.

**Test.** `tests/bugs/agent/deleted_store_and_killed_worker_forget_vms.py`
