# A registration whose descriptor was closed lost its write edge

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** A program went on with a duplicate of a registered descriptor, and got no edge after `EAGAIN` if a
migration came meanwhile.

**Cause.** The `EAGAIN` came from a hold, and the guest needed the closed descriptor to raise the edge that it owed.

**Fix.** The hold is deleted (../no-hold.md), so every `EAGAIN` and every edge after one is the kernel's own.

**Test.** `tests/bugs/epoll/edge-lost-when-registered-descriptor-is-closed.py`.
