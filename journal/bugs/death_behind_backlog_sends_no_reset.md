# A death behind a backlog woke nobody

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A partner that polled only for a hang-up slept on after its peer was killed on unread ring bytes, and a write succeeded.

**Cause.** The writer waited for a FIN that lay behind bytes which it was not reading.

**Fix.** The same as for [the false end of file](death_behind_backlog_gives_false_eof.md).

**Test.** `tests/bugs/sockets/death_behind_backlog_sends_no_reset.py`, and the differential case `Ending.BehindABacklogIsAResetAtOnce`.
