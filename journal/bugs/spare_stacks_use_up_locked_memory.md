# Spare stacks used up locked memory

**Found by.** A model, as an independent tester of the changes since release 0.3.0, which does not have this fault.

**How it showed.** An unprivileged program with 40 threads of 64 KiB got `ENOMEM` from `mlockall`, or could start only 24 threads after it.

**Cause.** Each thread's spare stack of 128 KiB counts against `RLIMIT_MEMLOCK`.

**Fix.** None yet, and none was built. `mlockall` counts all address space, so `PROT_NONE` or `munlock` would not help a program that locks after it
has started its threads. By the script's numbers, the stack must shrink to about 48 KiB. Then the search for sites and an exec would need a larger
one of their own again.

**Test.** `tests/bugs/programs/spare_stacks_use_up_locked_memory.sh`
