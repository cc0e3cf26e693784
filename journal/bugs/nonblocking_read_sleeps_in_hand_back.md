# A non-blocking read sleeps while another thread's command waits for the agent

**Found by.** A model, as an independent tester.

**How it showed.** The agent was frozen. A thread started a command with an environment of its own, which inherited a socket with unread ring bytes.
Another thread's non-blocking read of that socket returned after 4.5 s. A command that keeps `LD_PRELOAD` waits for only 1 s. No byte is lost.

**Cause.** From reading: `rebuild` takes both of the socket's turns before it waits for an agent to answer. A read or a write waits for its turn with no limit.

**Fix.** In a process with threads, a hand-back waits for an agent's answer before it takes the turns. That costs one more exchange with the agent.
A call still waits if the agent freezes just after that answer.

**Test.** `tests/bugs/hand_back/nonblocking_read_sleeps_in_hand_back.py` showed it in 15 of 15 runs.
