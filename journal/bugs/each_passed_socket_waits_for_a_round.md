# Each passed socket waited for the agent's next round

A model found it before release, by asking which calls wait for an agent that [hears in rounds](../pairing-in-rounds.md).

**How it showed.** A server passed 600 sockets, one at a time, while its peer had ring bytes unread. That took 5.5 s, against 0.08 s before the rounds. Each is one run on busy cores.

**Cause.** Each pass sends `Unread` and waits for the agent. After 256 of them the agent took them for a trickle, and rested for 16 ms after each.

**Fix.** An `Unread` lets the next 256 rounds come with no rest. The first of a series can still wait for one rest on a busy host.
Sending it through the door would spare that too. We did not, since a process that has changed its network namespace would reach another VM's door.

**Test.** `tests/bugs/agent/each_passed_socket_waits_for_a_round.py`. Of its last 200 passes, 8 were prompt before the fix and all after it.
