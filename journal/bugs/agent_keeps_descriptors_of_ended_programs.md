# The agent kept descriptors of programs that had ended

A model saw it in the soak of release 0.3.0, where about one short run in 300 left an agent with a few descriptors more. Another traced it by
reading each holder of a descriptor, after 45 further runs had not shown it.

**Cause.** To explain why bytes went over TCP, the agent keeps what guests have said of their sockets. For a socket that had not been offered, that
held the process's folder in /proc. It was dropped only at a later count. An idle VM is counted every 35 s, and the soak waits for 40 s. Before
Linux 6.9, or on a host whose VMs have all left, there may be no later count.

**Fix.** The reference is weak, so the descriptor goes with the session.

The soak's failed runs kept no list of descriptors, so it is not proved that they had no other cause. The script fails on 0.3.0.

**Test.** `tests/bugs/agent/agent_keeps_descriptors_of_ended_programs.py`
