# Refused descriptors filled the agent

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** One unprivileged process sent 253 descriptors on each of 40 sessions, while a lingering socket held up its VM's closing thread. The
agent ran out of files, and other VMs got no rings.

**Cause.** The agent took every descriptor out of a message, and counted them only afterwards. It could not let the kernel drop them, since the last
close of a lingering socket would have blocked its main thread.

**Fix.** No request has more than two descriptors. The agent peeks with room for two, and leaves a larger message in its socket, which the VM's
closing thread closes whole. That costs one more system call for each request. Reading nothing from a VM whose share is spent would also have stopped
its honest sessions.

**Test.** `tests/bugs/isolation/refused_descriptors_fill_the_agent.py`. Its Hello now has the present version.
