# With no agent, a program outside Nearwire cannot get unread ring bytes

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** After the agent had stopped, a program with unread ring bytes executed one with an empty environment, which read
`ECONNRESET` after 5 s.

**Cause.** Only repair mode can put bytes in front of a socket's receive queue, and that needs the agent's privilege. The writer cannot send
them again, since it may be idle, dead or past its FIN.

**Before the recall.** No fix was found. The failure is visible and has no gap, and it no longer ends the connection for its other holders: the program gets
a wrapper.

An agent could hand every unread byte back as it stops, as a process that has taken the socket does. That was weighed and not built. It takes
about 10 ms for each socket, and a busy host has thousands with a slow reader. A rebuilt socket stays on TCP for good, so each restart would
cost those their rings. And a stop that is cut short in a rebuild, with no successor, resets a connection that needed no agent at all.
A process that relays the bytes would give the program another socket, with the wrong addresses and options.

We also tried leaving a process that seals everything and then only serves hand-backs, which is what an agent is after `agent drain`. With that in place of the
stop, the script's `exec` took 0.1 s and read every byte. But a stop cannot become that. The bytes may stay unread for as long as their program lives, and
[systemd and Kubernetes kill what stays behind](../restart-signal.md). A wait of some seconds would slow every stop beside a slow reader, and only move the fault.
So an operator who wants no such reset drains the agent, and leaves it running until those programs have read their bytes or ended.

**Fix.** [The recall](../recall.md). An agent that stops in good order seals its channels and recalls their rings, so the kernel has the bytes.

**Test.** `tests/bugs/fork_and_exec/exec_outside_resets_after_agent_stops.py`.
