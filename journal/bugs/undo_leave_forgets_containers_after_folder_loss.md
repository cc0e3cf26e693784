# Undoing a leave forgot containers whose files were lost

A model found it, as an independent tester.

**How it showed.** The state folder was emptied under a running agent. `agent leave` and `agent leave --undo` then left its containers unregistered, so their ends gave no error.

**Cause.** The undo read only the files.

**Fix.** It also takes the agent's own record of each container that the leave removed, if the namespace still has all its addresses. Having the agent write the files again would race with a runtime that is deleting one.

That covers CNI attachments, and containers whose namespace is named by their process. Any other [may have ended unseen](undo_leave_revives_ended_container.md), and stays unregistered until it is restarted.

**Test.** `test_undoing_a_leave_needs_no_files_and_spares_what_has_been_deleted` in `tests/packaging/test_cni.py`
