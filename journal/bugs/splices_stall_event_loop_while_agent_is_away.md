# With the agent away, each splice stalled an event loop for a second

**Found by.** A model, as a tester of clients, by reading the code.

**How it showed.** A `splice`, or an option such as `SO_RCVLOWAT`, takes a socket off its rings and waits for the recall of its unread bytes. With the agent frozen and an idle writer, each socket waited a second of its own.

**Cause.** The wait's limit was for one call, and an event loop makes one call for each socket.

**Fix.** For 10 s after a wait in vain, the process waits only 10 ms for each. The bytes come when the writer or the agent next acts, as before.

**Not taken.** A shorter first wait would give `EAGAIN`, just after a `poll` had shown bytes, whenever a busy machine holds the agent up.

**Test.** `tests/bugs/sockets/splices_stall_event_loop_while_agent_is_away.py`
