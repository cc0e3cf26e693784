# Another connect took a socket's port during its hand-back

**Found by.** A model, as an independent tester.

**How it showed.** A connection was passed on while another program of its VM dialled the same server, with few ports free. The new holder got
`ECONNABORTED`, and the unread bytes were lost.

**Cause.** A rebuild disconnects the socket, which frees a port that the program did not bind, and binds it again a few calls later.

**Fix.** The agent keeps a socket of its own bound to that port meanwhile. `connect` passes over such a port. It is free again if the agent is
killed between those few calls.

The first such socket had the wildcard address and no `SO_REUSEPORT`, and a tester showed that it kept a server's next worker from binding. It now
has the address, the option and the owner of the socket that it stands for.

**Test.** `tests/bugs/hand_back/hand_back_loses_its_port.py` and `hand_back_keeps_server_from_binding.py`.
