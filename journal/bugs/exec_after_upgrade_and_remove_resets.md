# After an upgrade and `vm remove`, an `exec` by a program of 0.4.0 was reset

**Found by.** A tester, a model.

**How it showed.** A program of release 0.4.0 had unread ring bytes. The agent was upgraded, and the VM was removed and ran on. The program then executed one outside Nearwire, which read `ECONNRESET` after 10 s.

**Cause.** A survey listed only programs of its own release as [idle guests](exec_after_remove_of_idle_vm_resets_connection.md), so the removal kept no door for hand-backs.

**Fix.** It lists those of the last release too. Their mailboxes name the bell in the same place.

**Since [the recall](../recall.md).** No agent hands bytes back, so such a program of 0.5.0 is reset again, at once. Keeping repair mode for that one upgrade was not worth it.
The script now asks only for the bytes or a prompt reset at both ends.

**Test.** `tests/bugs/migration/exec_after_upgrade_and_remove_resets.py`
