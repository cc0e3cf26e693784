# A `write` failed where a profile refuses `sendto`

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A large write on TCP gave EPERM.

**Cause.** The same as for [the refused `shutdown`](hang_when_seccomp_refuses_shutdown.md).

**Fix.** The same: such a process is never redirected.

**Test.** `tests/bugs/sandboxes/write_fails_when_seccomp_refuses_sendto.py`
