# A departure restarted a terminal read's timeout

**Found by.** A model, as an independent tester.

**How it showed.** A program that had used rings read a terminal with a `VTIME` of 4 s. Its VM departed after 3 s, and the read took 7.1 s.
A read that waited for `VMIN` bytes came back short.

**Cause.** The agent took every read of a file that is no socket for one that can be interrupted and made again unseen.

**Fix.** It reads a terminal's settings, and leaves such a reader asleep, as it does with `SO_RCVTIMEO`. It knows a terminal by its path in `/dev`.

**Test.** `tests/bugs/migration/departure_restarts_terminals_timeout.py`
