# A second timer's signal was lost

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** Two POSIX timers sent one standard signal to a thread that was blocked on a socket. One of them never reached the handler.

**Cause.** The guest holds a signal by sending it again, and the kernel drops a standard signal that is already pending. Timers are exempt from that,
and the guest's copy was not.

**Fix.** A timer's details are kept as [a real-time signal's](../real-time-signals.md) are.

**Test.** `tests/bugs/signals/second_timer_signal_is_lost.py`
