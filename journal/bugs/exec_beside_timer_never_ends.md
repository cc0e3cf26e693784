# A timer restarted `exec` for ever

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** A server with 12,000 connections and a signal every millisecond spun in `execve`.

**Cause.** A held signal's handler must run before the `exec`, which then starts again. Its preparation took longer than the timer's period.

**Fix.** Each signal may restart an `exec` once. Later ones of that number are set aside. They are dropped if the `exec` succeeds, and delivered if it fails.
On TCP the `exec` would have been over before they came. Keeping the preparation would be wrong, since a handler can change any descriptor. Leaving the signal pending would kill most next programs.

**Test.** `tests/bugs/signals/exec_beside_timer_never_ends.py`
