# Spare stacks used up locked memory

**Found by.** A model, as an independent tester of the changes since release 0.3.0, which does not have this fault.

**How it showed.** An unprivileged program with 40 threads of 64 KiB got `ENOMEM` from `mlockall`, or could start only 24 threads after it.

**Cause.** Each thread's spare stack of 128 KiB counts against `RLIMIT_MEMLOCK`.

**Fix.** None yet.

**Test.** `tests/bugs/programs/spare_stacks_use_up_locked_memory.sh`
