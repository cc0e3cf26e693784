# Where marks are refused, fork and pidfd_getfd failed

**Found by.** A model, as an independent tester. Release 0.3.0 kept such containers on TCP, so its forks worked.

**How it showed.** On Debian 12, podman's AppArmor profile refuses locks on sockets. `pidfd_getfd` of any connection gave `EBUSY`. With the agent
stopped, a `fork` on unread ring bytes gave `ENOMEM` until the program had read them.

**Cause.** A taker must mark the socket, and relatives count down their saved bytes in a mark. Only a hand-back stood in for that.

**Fix.** The agent sets the taker's mark, and the call succeeds if no byte is unread outside the kernel. A fork that finds no agent makes the
saved bytes shared memory, with a process id for their turn. Such bytes are never handed back, since no mark could keep the relatives' calls out
of the rebuild. A relative that executes on them gets an unconnected socket, and the others lose nothing.

**What is left.** A wrapper needs marks too. So with no agent, an `exec` on unread ring bytes [gives the next program an error](exec_without_marks_or_agent_fails.md) there, even under
Nearwire. Marks on a memfd for each socket would cure all of it, but every use of a mark would have to find that file. That was not built.

**Test.** `tests/bugs/sandboxes/apparmor_fails_fork_and_pidfd_getfd.py`.
