# A netlink message from a VM ended the agent's worker

A model found it, as an independent tester of release 0.3.0. Root in a VM sent one message to the agent's sock_diag
socket, and the worker ended at its next lookup there.

**Cause.** The socket took the message for the kernel's answer.

**Fix.** Every netlink socket that asks the kernel is connected to it, so any other sender gets ECONNREFUSED. The
script now accepts that error from its own send, and checks the same as before.

**Test.** `tests/bugs/isolation/stray_netlink_message_kills_agent.py` shows it.
