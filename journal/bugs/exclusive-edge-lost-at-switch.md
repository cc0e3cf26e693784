# An exclusive registration lost its write edge

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** A writer that waited with `EPOLLET | EPOLLEXCLUSIVE` after `EAGAIN` never woke if a migration came
meanwhile.

**Cause.** The `EAGAIN` came from a hold, so the guest owed the edge. It raised that by `EPOLL_CTL_MOD`, which the
kernel refuses for an exclusive registration.

**Fix.** The hold is deleted (../no-hold.md), so every `EAGAIN` and every edge after one is the kernel's own.

**Test.** `tests/bugs/epoll/exclusive-edge-lost-at-switch.py`.
