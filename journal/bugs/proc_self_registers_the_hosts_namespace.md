# `--netns /proc/self/ns/net` registered the host

A model found it, as an independent tester of release 0.3.0. The command succeeded, and the host's own namespace was
served as that VM.

**Cause.** The agent opens the path again, and there it means something else.

**Fix.** The command sends the namespace's cookie too, and the agent refuses a path that gives another.

**Test.** `tests/bugs/agent/proc_self_registers_the_hosts_namespace.py` shows it.
