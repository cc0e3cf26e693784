# epoll said writable, and the write gave `EAGAIN`

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** A level-triggered exclusive registration made its loop spin for as long as each hold lasted.

**Cause.** The kernel finds a held socket writable, and an exclusive registration cannot be muted.

**Fix.** The hold is deleted (../no-hold.md), so every `EAGAIN` and every edge after one is the kernel's own.

**Test.** `tests/bugs/epoll/exclusive-writable-then-eagain.py`.
