# A timer restarted a wait for the agent for ever

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** With the agent away and a signal once a second, passing a connection with unread bytes never ended. Nor did an `exec`.

**Cause.** The signal was held during the wait of 5 s. The call then started again, with a new patience.

**Fix.** A `sendmsg` that need not sleep is now made despite the signal, as in the kernel. An `exec` keeps its patience across [its restart](exec_beside_timer_never_ends.md).
The calls that cut a process off from its agent had the same fault, and no longer start again after their wait.

**Test.** `tests/bugs/signals/hand_over_beside_timer_waits_for_agent_for_ever.py`
