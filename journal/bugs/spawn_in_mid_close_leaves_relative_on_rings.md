# A spawn in the middle of a close let a relative return to rings

**Found by.** A model, as an independent tester before release.

**How it showed.** A server shared a socket on TCP with a forked worker. One thread was held just before its `close`, and another spawned a command with the socket. The worker took rings, and the command skipped their bytes.

**Cause.** [An earlier fix](call_in_mid_close_skips_ring_bytes.md) closed a socket under the process's lock only if the guest knew more than the kernel. So this command became a holder with no mark.

**Fix.** A socket that has relatives is closed under that lock too. So is one that may linger, and the waiting is left to a private copy.
With no descriptor free at all, it lingers under the lock, which holds up other threads.

**Test.** `tests/bugs/fork_and_exec/spawn_in_mid_close_leaves_relative_on_rings.py`
