# A restored program trusted the old machine's counter

**Found by.** Two models: one that moved real containers between machines, and one that read the source.

**How it showed.** A server that was dumped at an uptime of 121 s got no rings on a second machine until that had been up for 124 s.
With a faster counter, timeouts ended early. A program that had used no timeout before its dump measured the counter's rate between two
machines, and its first timeout could last for ever.

**Cause.** The guest's clock was the bare time-stamp counter, whose rate it learnt once.

**Fix.** [One clock that only runs forwards](../surviving-a-restore.md), and is compared with the kernel's about once a second.

**Test.** `tests/bugs/migration/restored_program_trusts_old_counter.py`
