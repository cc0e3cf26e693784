# A stop killed a program whose write was being finished

**Found by.** A model, as an independent tester of the front end's fixes.

**How it showed.** `SIGSTOP` and `SIGCONT` killed a program under an allow-list, whose long write had been under way as that went in.

**Cause.** The write waited in the guest's `ppoll`, which the kernel makes again after a stop.

**Fix.** It waits in `poll`, which goes on by `restart_syscall`. A filter must allow that for any timed sleep to survive a stop.

**Test.** `tests/bugs/threads/stop_kills_sandbox_with_evicted_thread.py`
