# A server that died in a spawn left a child that hung, with all its sockets

**Found by.** A model, as an independent tester.

**How it showed.** A threaded server that used `system` was ended by SIGTERM. About one time in 400 its `vfork` child waited for ever, and its clients got no
end of file.

**Cause.** The child shares the guest's memory, and a dead thread had `process_lock`.

**Fix.** A child that has waited long for a lock or a turn looks whether its parent lives, and exits if not. The parent's call never returned, so that is as if
it had died just before. Taking the lock over would leave the child working on what the dead thread had half done.

That look missed [two kinds of end](spawned_child_misses_parents_end.md), and is now only the second choice.

**Test.** `tests/bugs/fork_and_exec/killed_spawner_leaves_hung_child.py`
