# A nested epoll set lost a write edge

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** A bulk transfer stood still for ever when its reader paused, if its set was nested edge-triggered in
another.

**Cause.** A hold ended by time, and nothing raised an edge in the outer set.

**Fix.** The hold is deleted (../no-hold.md), so every `EAGAIN` and every edge after one is the kernel's own.

**Test.** `tests/bugs/epoll/nested-epoll-loses-the-write-edge.py`.
