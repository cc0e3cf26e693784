# Deleting /run/nearwire just before a worker died lost the records

**Found by.** A model, as an independent tester of [the agent's new structure](../breaking-the-new-agent.md). Release 0.4.0 is right.

**How it showed.** `/run/nearwire` was deleted, and the worker was killed at once. The next one knew no VM. With 4 s between the two, nothing was
lost.

**Cause.** The store and the default state folder are both there, and the supervisor no longer had a copy. A worker notices the loss at its next
check, every 1.5 s.

**Fix.** The supervisor holds the file of the records open, so its content outlasts its name. The worker hands it over at its start, and whenever it rewrites the file.
A worker that finds no file puts that content in its place. A copy after each change would have cost more with each VM.

**What is left.** A supervisor that was started as 0.4.0 keeps no such file until it is restarted.

**Test.** `tests/bugs/agent/deleted_store_and_killed_worker_forget_vms.py`
