# A close beside a spawn let a relative return to rings

**Found by.** A model, as an independent tester before release.

**How it showed.** A server shared a socket with a forked worker. One thread spawned a command with it, and another closed it before the `exec`. The worker took rings, and the command skipped their bytes.

**Cause.** The `exec` found no record of the socket, so nothing told the worker that it had changed hands.

**Fix.** The last close beside a `vfork` child counts as a change of hands. Relatives then return to rings only by the kernel's count.

**Test.** `tests/bugs/fork_and_exec/close_beside_spawn_leaves_relative_on_rings.py`
