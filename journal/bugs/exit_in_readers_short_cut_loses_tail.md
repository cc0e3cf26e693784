# An exit in a short cut of its reader lost the last bytes

A model found it, while it fixed [the same loss in a pause](exit_in_readers_pause_loses_tail.md). Release 0.3.0 has it too. The reader's VM lost every packet for 0.7 s,
and got 0.13 of 2 MB and then `ECONNRESET`.

**Cause.** A closed socket had 0.1 s to answer, unless it had already spoken since the death.

**Fix.** It has 1.1 s if the dead VM's host says that [bytes remain](../what-a-dead-vm-leaves.md). The error after a crash that leaves a carrier and such bytes takes that long too.

**Test.** `tests/bugs/crashes/exit_in_readers_short_cut_loses_tail.py`
