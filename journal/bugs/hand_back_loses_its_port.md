# Another connect took a socket's port during its hand-back

**Found by.** A model, as an independent tester.

**How it showed.** A connection was passed on while another program of its VM dialled the same server, with few ports free. The new holder got
`ECONNABORTED`, and the unread bytes were lost.

**Cause.** A rebuild disconnects the socket, which frees a port that the program did not bind, and binds it again a few calls later.

**Fix.** The agent keeps a socket of its own bound to that port meanwhile. `connect` passes over such a port. It is free again if the agent is
killed between those few calls.

**Test.** `tests/bugs/record/hand_back_loses_its_port.py`.
