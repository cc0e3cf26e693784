# A container that is deleted unseen keeps its tenant

This bug is open. A model found it, as an independent tester.

**How it shows.** A container in a namespace that someone else has made is deleted while the agent is stopped. Its VM stays, and the namespace's next container runs under its name and tenant.

**Cause.** The delete only removes a file. The next agent keeps a VM with no file whose namespace has its addresses, since the state folder may have been emptied.

**Why it stays.** The cure is a file that records the delete. No fix was attempted.

**What users can do.** Run `nearwire vm remove` for that VM before the next container starts.

**Test.** `tests/bugs/containers/container_deleted_unseen_keeps_its_tenant.py`, which is expected to fail.
