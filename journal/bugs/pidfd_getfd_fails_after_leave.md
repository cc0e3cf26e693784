# pidfd_getfd failed after the agent had left

**Found by.** A model, as an independent tester.

**How it showed.** After `agent leave` or `vm depart`, taking a socket that had been on rings gave `EBUSY` after 5 s.

**Cause.** The agent's second address served only hand-backs.

**Fix.** It serves takers too. In a departed VM it still refuses a socket with unread ring bytes: the hypervisor may be copying the channel, and a
copy that missed the ring's freezing would let both holders read them.

**Test.** `tests/bugs/agent/pidfd_getfd_fails_after_leave.py`.
