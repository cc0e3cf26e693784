# A fork beside `posix_spawn` crashed the child's thread

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** One thread spawned while another forked. A thread that the child then started died of SIGSEGV.

**Cause.** A spawning thread lent part of its own stack to the guest, through its record. The child reused that record, with the loan still
in it.

**Fix.** Nothing is lent. Every record has a stack of its own. See [the entry on spare stacks](../spare-stacks.md).

**Test.** `tests/bugs/fork_and_exec/fork_beside_spawn_crashes_childs_thread.py`
