# A restart of the writer's agent, in a long cut of the reader, lost the last bytes

A model found it, as an independent tester of [the fix for a long cut](exit_in_readers_long_cut_loses_tail.md). The reader had 134 kB of 2 MB, and then `ECONNRESET`.

**Cause.** A partner waited only 1.4 s after each word that the dead VM was delivering, and the next agent knew nothing of it.

**Fix.** The word is stored, and [stands until it is taken back](../what-a-dead-vm-leaves.md#a-kernel-that-still-delivers).

**Test.** `tests/bugs/crashes/agents_restart_in_long_cut_loses_tail.py`
