# A child in new namespaces could not use an inherited socket

**Found by.** A model, as a tester.

**How it showed.** A server cloned a child into new network and PID namespaces, went on using a connection, and later let the child write. That blocked, and failed with `ENOBUFS`.

**Cause.** The clone ended the rings only for that moment. The child was idle, so its parent took a new slot. The child could then reach neither the agent nor its parent to have that ended.

**Fix.** Such a clone counts as a change of hands. Rings return when the kernel counts one holder, so a sandbox that keeps a socket open now keeps it on TCP.

**Test.** `tests/bugs/fork_and_exec/sandboxed_child_cannot_use_inherited_socket.py`
