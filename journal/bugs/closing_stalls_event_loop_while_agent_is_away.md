# With the agent away, each shutdown or close stalled for a second

A model, working as a tester of the draft of 0.6.0, found it.

**How it showed.** An event loop dropped four clients whose last messages were unread, and stood still for 4 s.
The test for the fix also showed that such a message's later recall reset a socket that had been shut down.

**Cause.** Each call waited a fresh second for a recall that only the idle writer or the agent could make.

**Fix.** No result depends on that recall now. A shutdown for reading is put off until the bytes are in. What is left is one wait of 0.2 s
in 10 s, for the whole process. See ../closing.md.

**Test.** `tests/bugs/sockets/closing_stalls_event_loop_while_agent_is_away.py` counts the calls' naps.
