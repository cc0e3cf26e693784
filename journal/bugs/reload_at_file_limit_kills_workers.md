# A reload near the limit on files killed each new worker

A model found it, as an independent tester. Release 0.3.0 has it too.

**How it showed.** Under a hard limit of 1,024 files, with 250 programs, every worker after a reload ended with `Too many open files`.

**Cause.** Sessions are held to a share of the limit. But a new worker's survey kept three descriptors for every program that has a mailbox, with a
session or not. A survey that had run out of files also took the programs that it could not open for ended, so a departure could be confirmed with their channels unsealed.

**Fix.** A survey keeps a program's files only if it may adopt one of that program's channels, and only within the VM's share. The sweep looks each program up again by its id.
That is safe against a reused id, because a memfd is checked by its inode when it is opened. The errand that sweeps also wakes the programs, with
a bell that it borrows for the moment. A survey is not whole if any look into `/proc` has failed meanwhile for want of files, so the VM is swept again before it may depart.

A reserve of files for the worker's start would have passed the script, and left the second fault.

**Cost.** Near the limit, a new worker may seal a channel that it could have adopted. Its connections then pair again.

**Test.** `tests/bugs/agent/reload_at_file_limit_kills_workers.py`, and in `tests/agent/recovery_test.cpp` the cases `IsNotWholeIfItRanOutOfFiles` and `ASweepWakesAGuestThatHasNoSession`.
