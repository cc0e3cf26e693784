# A stalled state folder failed every hand-back

**Found by.** A model, which read it in the code for a worker that starts in such a folder. The test showed it for a running worker too.

**How it showed.** A program outside Nearwire that inherited unread ring bytes got `ECONNRESET` after 5 s.

**Cause.** A new worker refused hand-backs until it had listed its predecessor's notes. A running one waited to write its own.

**Fix.** A note matters only if the agent dies. So a hand-back first tries the folder on another thread, and goes on with no note if that stalls
or the old notes are not yet listed. A stall that begins in the few milliseconds of a hand-back still holds that one up.

**Test.** `test_a_hand_back_needs_no_state_folder` in `tests/agent/test_agent_stalls.py`.
