# A container that is deleted unseen keeps its tenant

A model found it, as an independent tester.

**How it showed.** A container in a namespace that someone else has made was deleted while the agent was stopped. Its VM stayed, and the namespace's next container ran under its name and tenant.

**Cause.** The delete only removed a file. The next agent keeps a VM with no file whose namespace has its addresses, since the state folder may have been emptied.

**Fix.** A delete that leaves a living namespace writes a tombstone for it, and removes that once the agent has answered. A starting agent removes the VM of a tombstone's namespace, unless one of that VM's containers
still has its file. So the agent never has to delete a tombstone, and an old one does no harm. The runtimes delete it when the namespace has gone.

A tombstone for each container would have piled up on a host with no agent. Letting the next runtime call repeat the removal needs no change to the agent, but fails if the next container also starts before the agent does.

**Test.** `tests/bugs/containers/container_deleted_unseen_keeps_its_tenant.py`, and `next_container_starts_unseen_too.py` beside it.
