# A crash on rings read as an end of file while the agent was frozen

**Found by.** A model, by reading [the recall](../recall.md) beside [the witness](../the-witness.md).

**How it showed.** A VM crashed while the worker was frozen. A partner on rings got no error. When the VM's next run answered its keepalive with a reset, it read a clean end of file.

**Cause.** A socket in a run resets on close, so it vanishes with its program and leaves the witness no numbers. And only the worker set `Header::kCrashed`, without which a dead peer's reset stands for its FIN.

**Fix.** A channel's name has the namespaces of its two sides. The witness finds the dead VM's channels among the worker's mappings, sets the flag, and aborts the partner of each open run by its cookie.
That costs it one reading of the worker's `maps` for each crash.

We did not pass each channel to the witness, which would cost a message and a mapping for each. Nor can a guest go by the crash mark of its VM: that lasts, so every later kill would read as a reset.

**Test.** `tests/bugs/crashes/crash_on_rings_reads_as_end_of_file.py`.
