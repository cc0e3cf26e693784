# A profile that refuses `shutdown` hung a connection

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** The connection moved to rings, and both ends waited for ever.

**Cause.** The trial asked only whether the child survived. The guest's own calls could then fail in ways that it does not handle.

**Fix.** Any result but success or the kernel's answer to the trial's bad arguments keeps the process on TCP. `kcmp`, `process_vm_readv`,
`close_range` and the affinity calls may be refused. Calls that take a mode or a protection are tried with 0, since systemd refuses some
bits of those. A filter that refuses a call only for certain arguments, or with one of those four errors, still escapes the trial.

`munlock` and the calls that save site lists may be refused too. We had missed that, and the test of the drop-in lost its rings under
`systemd-nspawn`, which refuses `munlock`.

**Test.** `tests/bugs/sandboxes/hang_when_seccomp_refuses_shutdown.py`
