# A slow crash during the agent's restart read as an end of file

Release 0.5.0 does not have [the bug](crash_in_agents_restart_reads_as_end_of_file.md) of which this is the rest.

**Found by.** An outside soak, on two connections of one crash among 99. It had killed the agent 5 ms before.

**How it showed.** The reset from the VM's next run read as a clean end of file.

**Cause.** The new worker marked a dead VM's channel as crashed only if that VM's processes had ended too, lest it be the next run's channel. Here they outlived the `--pid` by about 0.1 s.
So they lived when the worker gave its notices, and were dead when it looked for channels to adopt.

**Fix.** The mark goes on every channel of that namespace. On a next run's channel it can only turn a later kill's end of file into a reset, which is the safe side. Partners are still aborted only once the processes have ended.

**Test.** `tests/bugs/crashes/slow_crash_in_agents_restart_reads_as_end_of_file.py`. It read an end of file in three runs of three before the fix.
