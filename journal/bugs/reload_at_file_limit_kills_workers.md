# A reload near the limit on files kills each new worker

This bug is open. A model found it, as an independent tester. Release 0.3.0 has it too.

**How it shows.** Under a hard limit of 1,024 files, with 250 programs, every worker after a reload ends with `Too many open files`. The packaged
unit's limit is 1,048,576, and `doctor` warns below 16,384.

**Cause.** Sessions are held to a share of the limit. But a new worker's survey keeps three descriptors for every program that has a mailbox, with a
session or not, until it has adopted their channels.

**Why it stays.** A reserve that is released after the survey would let the worker start. But a survey that has run out of files takes the programs that it
cannot open for ended, and would leave their channels unsealed, which is worse than not starting. The cure is a survey that keeps no descriptor, and fails when
it cannot look. That changes what every departure rests on, and was not attempted.

**Test.** `tests/bugs/operator/reload_at_file_limit_kills_workers.py`, which is expected to fail.
