# A parent's close undid its child's linger

**Found by.** A model, as an independent tester of [the recall](../recall.md). It is in no release.

**How it showed.** The agent had ended the parent's run, and the child then asked for a reset on close. The parent's close switched that off, so the peer read a clean end.

**Cause.** The guest put its program's linger back whoever had ended the run.

**Fix.** After the agent it does so only if the program had a time to linger, and the option is still as the agent left it. A run that begins beside a seal sets no linger, or takes it off at once.

**Test.** `tests/bugs/fork_and_exec/parents_close_undoes_childs_linger.py`
