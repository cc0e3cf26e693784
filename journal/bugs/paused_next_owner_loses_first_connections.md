# A next owner lost its first connections in a pause

A model found it, by reading. The simulation then showed the same under 20% loss with no pause, in 1 of 2,000 schedules of three
hosts.

**Cause.** The sockets that were there when a death became known were taken for the dead VM's. After late news, they included
connections to the next owner. Those were reset after 1.1 s of silence.

**Fix.** They count as the dead VM's only if they were noted within 0.15 s of the death. And a socket is kept if [the peer's
agent](../asking-the-peers-agent.md) has its other end.

**Test.** `tests/bugs/crashes/paused_next_owner_loses_first_connections.py` shows it.
