# A held `SIGCONT` cancelled a later `SIGSTOP`

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** A program with a handler for `SIGCONT` got that in a `read`, and `SIGSTOP` within 60 µs. Now and then it ran on.

**Cause.** The guest holds a signal by sending it again. Sending `SIGCONT` discards a pending stop, and sending `SIGTSTP` discards a pending `SIGCONT`.

**Fix.** The thread keeps such a signal's details, and signal 33 brings it in on the way out of the guest.

The signal is still sent again where that cannot work: the process has never met an agent, signal 33 is blocked, other signals come at the same instant,
or the thread has an alternate stack that only one of the two handlers uses.

**Test.** `tests/bugs/signals/held_sigcont_cancels_later_sigstop.py`
