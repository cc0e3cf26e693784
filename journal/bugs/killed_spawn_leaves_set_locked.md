# A killed vfork child left an epoll set locked

**Found by.** A model, as an independent tester, with SIGKILL at random moments.

**How it showed.** A child was killed as it readied a set that would survive its `exec`. The parent hung at its next use of the set.

**Cause.** That lock had no tag ([the first fix](killed_vfork_child_hangs_parent.md)).

**Fix.** It has one, and the parent ends it.

**Test.** `tests/bugs/epoll/killed_spawn_leaves_set_locked.py`
