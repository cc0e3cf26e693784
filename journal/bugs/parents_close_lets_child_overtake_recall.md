# A parent's close let its child overtake a recall

A model, working as a tester of the draft of 0.6.0, found it.

**How it showed.** A server forked and closed its copy, while the agent stalled in the recall that the child had asked for.
The child's line landed amid the parent's, or its FIN cut them off, with no error.

**Cause.** A close waits 0.1 s for the agent's recall, and then leaves the rest to it. It removed the slot's marks all the same,
and those are all that holds a child back.

**Fix.** A close removes only the marks that `wire::spent_marks` allows, and that keeps the writer's mark while its run is open.

**Test.** `tests/bugs/fork_and_exec/parents_close_lets_child_overtake_recall.py` holds the agent up with strace.
