# A full /run and a killed worker lost a hand-back's bytes

**Found by.** A model, as an independent tester of [the agent's new structure](../breaking-the-new-agent.md). Release 0.4.0 is right.

**How it showed.** With `/run` full, the worker was killed between dissolving a socket and restoring it. The unread bytes were gone, and the peer
waited with no error.

**Cause.** The one store had replaced the supervisor's folder in memory. A note that found no room was dropped, and the hand-back went on without it.

**Fix.** Such a note goes to the supervisor's folder again.

**Test.** `tests/bugs/hand_back/full_run_and_killed_worker_break_hand_back.py`
