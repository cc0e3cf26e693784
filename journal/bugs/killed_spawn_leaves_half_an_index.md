# A killed vfork child left half an index of sockets

**Found by.** A model, as an independent tester. It is one of [three such faults](killed_spawn_mixes_saved_bytes.md).

**How it showed.** After a child was killed, a later program that its parent started missed the unread ring bytes of its socket.

**Cause.** The index of cookies counted as built once its memory was mapped, and a socket that it lacked passed for none of the guest's.

**Fix.** The index counts only once it is whole.

**Test.** `tests/bugs/fork_and_exec/killed_spawn_leaves_half_an_index.py`. With the fix taken out it failed 3 times in 3.
The parent [now fills the index](../surviving-a-restore.md#sockets), and a child does so only after a restore. The test has the child believe in one.
