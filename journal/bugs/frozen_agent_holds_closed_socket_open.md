# A frozen agent kept a closed socket open

**Found by.** A model, as an independent tester of the changes since 0.3.0.

**How it showed.** With the agent frozen, a program with unread ring bytes executed another, which answered and exited. The peer saw no end
of file until the agent ran again.

**Cause.** The guest had sent the socket with its request for a hand-back before it gave up and used a wrapper. The descriptor stayed in the
agent's queue, and so the socket stayed open. Release 0.3.0 did that only at passing.

**Fix.** A guest sends a socket only once the agent has answered a challenge on that connection. An agent that is stopped in the moment
between the two still holds it.

**Test.** `tests/bugs/sockets/frozen_agent_holds_closed_socket_open.py`.
