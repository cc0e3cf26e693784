# An option that was set during a child's hand-back was undone, or reset the connection

**Found by.** A model, as an independent tester before release.

**How it showed.** A parent set `TCP_NOTSENT_LOWAT` while the agent rebuilt the socket. The agent put the old value back, or found no room for the backlog.

**Cause.** The options that the guest keeps a copy of were set outside the gate.

**Fix.** They go through it.

**Test.** `tests/bugs/hand_back/option_set_during_hand_back_resets.py`
