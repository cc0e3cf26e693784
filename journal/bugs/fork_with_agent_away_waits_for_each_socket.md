# With the agent away, a fork waited for each socket

**Found by.** A model, as an independent tester.

**How it showed.** With 6,000 connections whose peers had bytes unread, the fork took 30 s in place of one.

**Cause.** Each socket had 25 short naps before the call's patience was asked.

**Fix.** A call whose patience is spent takes none.

**Test.** `tests/bugs/fork_and_exec/fork_with_agent_away_waits_for_each_socket.py`
