# The trial of labels used up a pids limit

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A parent that started 20 static workers under a limit of 22 got EAGAIN.

**Cause.** Each loader made two short-lived processes while its parent was already starting the next.

**Fix.** The `Route` makes the trial, while a parent that uses `vfork` or `posix_spawn` still waits. If the trial itself meets the limit,
that program runs on TCP. Its children share the caller's memory, so a large parent is not copied. Under a seccomp filter they do not, since
before Linux 5.16 a killed child would take all sharers with it. Trials can still overlap where a parent uses `fork`.

**Test.** `tests/bugs/loader/loader_trial_exceeds_pids_limit.py`
