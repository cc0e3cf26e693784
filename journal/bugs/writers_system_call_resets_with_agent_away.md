# A writer's system() reset its connection while the agent was away

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** With the agent frozen and the reader busy, `system("true")` stalled for 5 s and reset a healthy connection.

**Cause.** Before a hand-over the writer waited for its reader to get reset-on-close, and dropped the connection when that did not come.

**Fix.** It waits a second at most, and the socket is then in doubt. The writer keeps its slot, and the next program's guest reads a FIN as
a reset until there is proof. See [the design](../changing-hands.md).

**Test.** `tests/bugs/fork_and_exec/writers_system_call_resets_with_agent_away.py`.
