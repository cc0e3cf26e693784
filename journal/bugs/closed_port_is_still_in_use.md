# A closed socket's port was still in use

A model, working as an independent tester of release 0.4.0, found it.

**How it showed.** Each of 48 threads connected from a fixed port, read a little, closed with a reset and bound the port
again. Now and then `bind` gave `EADDRINUSE`.

**Cause.** The agent borrows a quiet socket to send a probe, and a close waits for that loan. It waited for a bit that such a
loan sets only once the guest has left its slot. So one close spent all the waits that a channel has for a second, and the
next did not wait.

**Fix.** The wait also ends when the agent clears the loan's own bit.

A close still gives up on an agent that holds its socket for over 10 to 20 ms.

**Test.** `tests/bugs/sockets/closed_port_is_still_in_use.py`.
