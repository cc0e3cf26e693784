# A hand-back that failed swallowed the edge of an end of file

**Found by.** A model, as an independent tester.

**How it showed.** As [with an agent that runs](system_swallows_end_of_file_edge.md), but the agent was frozen, so the moment lasted for a second.

**Cause.** The same. A hand-back that fails did raise a new edge, but only for unread bytes, and the waiting reader had taken those.

**Fix and cost.** They are in [that entry](system_swallows_end_of_file_edge.md).

**Test.** `tests/bugs/epoll/frozen_agent_swallows_end_of_file_edge.py` failed in 3 of 3 runs before the fix, and passed 15 in a row with it.
