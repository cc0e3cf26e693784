# Undoing a leave revived a deleted container

A model found it, as an independent tester. [An earlier fix](undo_leave_forgets_containers_after_folder_loss.md) had caused it.

**How it showed.** A container in a namespace that someone else had made was deleted during `agent leave`. The undo registered it again, and the namespace's next container got its name and tenant.

**Cause.** The undo took a container with no file for living if its namespace still had its addresses. Such a namespace keeps them.

**Fix.** It does so only where an end would show: for a CNI attachment, and for a namespace that is named by the container's process. Clearing the record at the delete would miss a delete that reaches no agent.

**Test.** `tests/bugs/containers/undo_leave_revives_ended_container.py`
