# A vfork child could be killed between taking a lock and noting it

**Found by.** A model, as an independent tester, with SIGKILL at random moments. It is what [an earlier fix](killed_vfork_child_hangs_parent.md) had left.

**How it showed.** Within some 30 s of such kills a threaded server hung, as a whole or on one socket.

**Cause.** A signal lands most often just after a slow instruction, such as the one that takes a lock. The parent also left a killed child's hand-back to the
next reader, and raised no edge for its bytes.

**Fix.** The instruction that takes a lock or a turn puts the child's tag in it. The child holds no count or reference, so its hold on a socket is one store.
The parent wakes a waiter, sees a hand-back to its end, and keeps that socket on TCP.

**Test.** `tests/bugs/fork_and_exec/killed_spawn_leaves_lock_unnoted.py`
