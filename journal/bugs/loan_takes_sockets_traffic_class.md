# A loan took a socket's traffic class

**Found by.** A model, as an independent tester.

**How it showed.** After the agent's first probe, a rule that allowed only a net_cls class cut the connection off for good. A rule that blocked that class was passed.

**Cause.** `pidfd_getfd` gives a socket the taker's class.

**Fix.** If the process has another class than the agent, each loan is followed by a write of that class to its cgroup. The kernel then gives it to all sockets of that cgroup again.
A host without the net_cls hierarchy pays one look a second. For a process with a class, each loan walks its cgroup's descriptors.

| Other option | Why not |
|---|---|
| Keep such sockets on TCP | A running process is often given its class later, and leaving the rings takes a loan |
| Borrow from a thread in that cgroup | Joining it would give its class to all sockets that the agent holds |

**What is left.** A packet between the loan and the write has the agent's class. An agent whose cgroups are read-only, as the Helm chart's are, cannot write.
A loan also resets the socket's net_prio index, which only a move to another cgroup sets again.

**Test.** `tests/bugs/networks/loan_takes_sockets_traffic_class.py`
