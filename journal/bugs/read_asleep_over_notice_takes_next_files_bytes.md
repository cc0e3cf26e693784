# A read that sleeps over a notice takes the next file's bytes

**Found by.** A model, in tracing one failure of `shutdown_and_close_misdirects_read` on busy cores. That failure did not recur, so it is likely but not proved that this was its cause.

**How it showed.** A read had been asleep, its descriptor was closed and reused, and it read the new file.

**Cause.** A call acted on the agent's notices, which can sleep, before it looked its descriptor up.

**Fix.** Among threads, a call holds its socket first. A close then gives it a private copy, as for any call that has waited.

**Test.** `tests/bugs/descriptors/read_asleep_over_notice_takes_next_files_bytes.py`.
