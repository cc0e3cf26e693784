# A request to widen a send buffer died with the agent

**Found by.** A model, as an independent tester of release 0.3.0, left it as a lead.

**How it showed.** The worker was killed on the request, and the write stayed blocked.

**Cause.** Only the next write asked again. A request was also dropped if `process_lock` was taken.

**Fix.** The request stays with the socket. It is sent as news, again in a new session, and each second by a blocked write.

**Test.** `tests/bugs/memory/widening_is_lost_while_agent_is_away.py`.
