# Suspicions about the agent that came to nothing

Models read these from the code or the journal of 0.3.0. None has a script of its own, because none showed a broken promise.

| Suspicion | What was found |
|---|---|
| After a restart, `depart` refuses a VM that starts thousands of processes a second | Tried with 13,000 and 26,000 a second on three cores. All 16 departures after a worker's death succeeded. The refusal stays for a survey that does not end, and it loses nothing |
| A channel of an unknown layout fails a departure | It does, on purpose: nobody can promise that it is sealed. [A downgrade](reloads.md) seals first |
| Reading an anchor's `/proc/PID/stat` waits while it is in `exec` | A tester's try did not show it. The wait needs a file that blocks as it is closed by that `exec`, and the anchor is the operator's process. Containers have none |
| A held socket lock keeps one of the agent's threads for ever | It does, and no call can end such a thread. Each VM can keep only a bounded number, and `tests/agent/test_agent_stalls.py` shows that the next worker starts and the old one is reaped afterwards |
| An exception in one VM's turn ends the worker | No call there was found that a VM can make throw: they fail for want of the agent's own threads or descriptors. Catching it was rejected, since the turn may have left a seal half done, and a new worker finishes those. Reading the planner did find that a reused process id could give a negative load, and so an empty set of cores. The load is now at least 0 |
| With equal incarnations, a reload declares a living VM dead | A run's number in the fleet is a hash of its name too, and a death is applied only to the addresses of the record whose process ended |
| After a killed shim, `delete --force` is a plain removal | It is an end for any namespace that the container owns, or that has gone. In a namespace that somebody else keeps, the link stays and the kernel sends the FIN |
| A lease's 32 bits can be guessed | One guess for each restart of the agent is one chance in four billion. The trust model says so again |
| Any administrator of an outer PID namespace can pass for the agent | True while no agent listens. The trust model says so again |
| A program can race a hand-back for repair mode | True, within its own VM, since the kernel has the mode for the socket and not for a descriptor. The trust model now says how long it can last |
| A slot stays taken for a child that never reads it | A socket now [leaves its slot before it gains a holder](changing-hands.md) |
| A relative that is killed while unmarked stays counted | A parent takes a dead newborn off the count. For any other, only the sockets that the family shares stay on TCP, and no search by the agent depends on it any more |
| An epoll watch outlives its file | There is at most one for each number and set, so it cannot grow |
| `test_agent_stalls.py` failed once with SIGHUP | Its output was lost. Both such tests then passed 36 times, six at once on three cores |

The agent that was rarely left with a few descriptors more [has been traced](bugs/agent_keeps_descriptors_of_ended_programs.md). A bulk stream that never paired is still unexplained.
