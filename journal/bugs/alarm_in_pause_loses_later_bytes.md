# A read took bytes ahead of a signal that came in a pause

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** A Python client waited in `recv` under an alarm whose handler raises an exception. The alarm fell due while its VM was paused, and the server wrote afterwards.
On resuming, the call took the bytes and the exception dropped them, so the stream had a gap.

**Cause.** A woken call preferred its news to a held signal. The kernel does so too, but a thread that is stopped or frozen has left its call, and gets the signal first.

**Fix.** A read, `poll` or `select` now lets the signal go first unless its news ended the sleep. A read also does so if 100 ms have passed since it last knew that it was running,
which covers a stop in a spin or just after a migration's seal. Always preferring the signal would give `EINTR` where a write and then a `kill` give the bytes on TCP.
Writes and epoll's sleeps already put the signal first. So did `accept`, except that a signal just after its wait restarted it even without `SA_RESTART`.

A `poll` or an epoll wait that is stopped in the microseconds of its spin still reports its events first.

**Test.** `tests/bugs/signals/alarm_in_pause_loses_later_bytes.py`
