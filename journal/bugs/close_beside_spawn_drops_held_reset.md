# A close beside a spawn turned a reset into an end of file

**Found by.** A model, as an independent tester before release.

**How it showed.** A peer was killed on unread ring bytes. One thread spawned `cat` with the socket, and another closed it before the `exec`. The command read a clean end of file.

**Cause.** Only the guest's record had the error, and such a close handed back bytes alone.

**Fix.** It hands back a held error too. With no agent, the child's copy fails.

**Test.** `tests/bugs/fork_and_exec/close_beside_spawn_drops_held_reset.py`
