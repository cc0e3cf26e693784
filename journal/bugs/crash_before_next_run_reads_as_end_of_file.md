# A crash read as a clean end once its address was used again

**Found by.** Two models, as testers of the fleet and of the record.

**How it showed.** A VM crashed in mid-download, and its next run took the address. Its reader got an end of file if the agent was restarting, or if the VM had no `--pid`.

**Cause.** The agent's own keepalive drew a reset from the next run. The guest took any dead peer's reset for its FIN unless somebody had reported a crash, and nobody had.

**Fix.** [A late reset stands for a FIN only on the agent's word](../endings.md) that the VM has outlived the process. A new worker sends nothing for a VM that has ended until it has found that VM's channels.

**Options that failed.** Earlier fixes each added a place that reports the crash. Every way to learn of one that they missed was another clean end.

**Test.** `tests/bugs/crashes/crash_before_next_run_reads_as_end_of_file.py`, and `PROBE_BEFORE_VERDICT` in `tests/model/recall.pml`.
