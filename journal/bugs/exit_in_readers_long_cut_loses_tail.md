# An exit in a long cut of its reader lost the last bytes

A model found it, as what was left of [the same loss in a short cut](exit_in_readers_short_cut_loses_tail.md). The reader got `ECONNRESET`, and never an end of file.

**Cause.** The reader's VM had a carrier, and the closed socket did not answer it for 1.1 s. To the reader's host that looks like a VM that was killed and taken off its bridge.

**Fix.** The dead VM's host can tell the two apart, so it [pings the VM](../what-a-dead-vm-leaves.md#a-kernel-that-still-delivers) and says so in its replies.

**Test.** `tests/bugs/crashes/exit_in_readers_long_cut_loses_tail.py`
