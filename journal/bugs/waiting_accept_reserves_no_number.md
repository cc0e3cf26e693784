# A waiting accept reserves no number

**Found by.** A model, while fixing [a related fault](emfile_elsewhere_fails_blocked_accept.md).

**How it showed.** A thread took the last descriptors while another was blocked in `accept`, which gave `EMFILE` for the next client.

**Cause.** The kernel takes the number before it waits. The guest waits in `poll`, so that it hears the agent.

**Fix.** None, and the bug is open. A placeholder would cost two system calls for each connection, and another thread could take its
number in the moment between its close and the `accept`.

**Test.** `tests/bugs/descriptors/waiting_accept_reserves_no_number.py`.
