# A sandbox that is entered with no agent costs a socket with unread ring bytes

This bug is open.

**Found by.** A model, which read it in the code.

**How it shows.** With the agent frozen or stopped, a process installs a seccomp filter, or hands a socket to io_uring, while bytes are unread in its ring.
The call waits 5 s, and the socket then gives `ECONNRESET`.

**Cause.** The guest sees no read after that call, and only the agent can put bytes in the kernel's queue.

**Why it stays.** The guest cannot go on under a filter that may kill for its calls. Refusing the filter would end most such programs, with all their
connections, or leave them running with no sandbox. Waiting for the agent without a limit would hang them.

**Test.** `tests/bugs/sandboxes/sandbox_without_agent_loses_socket.py`, which is expected to fail.

**An attempt.** We let the call wait for the agent without a limit. It was still blocked after 30 s, and returned with every byte once the agent ran again. With a stopped agent it would never return, so we did not keep it.

**Since [the recall](../recall.md).** Nothing is reset. The bytes come at their writer's next call.
