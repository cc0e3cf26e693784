# An agent that is frozen just after its challenge keeps a closed socket open

**Found by.** A model tester of release 0.4.0. [The earlier fix](frozen_agent_holds_closed_socket_open.md) had admitted the moment.

**How it shows.** The agent and its supervisor are frozen after the agent has answered a guest's challenge. The guest sends its socket, gives up, and uses a wrapper.
Its bytes are read, but after its exit the peer gets no end of file until the agent runs again or is killed.

**Cause.** The socket lies in the frozen agent's queue.

**Attempts.** We built none. The guest could send the socket inside a Unix socket of which it keeps a copy, and empty that when it gives up.
That needs two more descriptors and a new version of the messages, and only moves the moment: an agent that is frozen just after it has taken the socket out holds it too.

**Test.** `tests/bugs/hand_back/agent_frozen_after_challenge_holds_socket_open.py`, an expected failure.

**Since [the recall](../recall.md).** The challenge is gone. An agent that is frozen in the middle of a recall stalls the writer, since it may yet send the ring's bytes. The writer at first reset the connection after 5 s.
It now waits for as long as the agent's lock is on the socket, and a close does not wait at all. The script shows that delay, and fails on any wrong answer.

Nothing can fence the agent's send. With its list of pieces in the channel, the writer could empty that list. But the kernel may have copied it already, and a guest could then aim it at the agent's memory.
