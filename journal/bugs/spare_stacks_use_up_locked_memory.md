# Spare stacks used up locked memory

**Found by.** A model, as an independent tester of the changes since release 0.3.0, which does not have this fault.

**How it showed.** An unprivileged program with 40 threads of 64 KiB got `ENOMEM` from `mlockall`, or could start only 24 threads after it.

**Cause.** Each thread's spare stack of 128 KiB counts against `RLIMIT_MEMLOCK`.

**Fix.** The stacks are never locked. Each is mapped as one page, unlocked and then extended. `mlockall` counts all address space, so when it refuses
and the program's own mappings would fit, they are locked one by one. We rejected smaller stacks, which nested signal frames could overrun, and
stacks that grow on demand, which kill at the limit. An `mlockall` under the program's own seccomp filter is not seen, and still counts them.

**Test.** `tests/bugs/loader/spare_stacks_use_up_locked_memory.sh`
