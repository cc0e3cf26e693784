# A static program with a filter found the loader

**Found by.** A model, as an independent tester of the changes since release 0.3.0, which does not have this fault.

**How it showed.** After its own seccomp filter, a static program read `/proc/PID/exe` or `/proc/thread-self/exe` and got the loader.
Executing that ended it with status 126.

**Cause.** Once the loader had stood aside, it knew only the spelling `/proc/self/exe`.

**Fix.** It knows `/proc/thread-self/exe` too. [A later fix](filtered_static_program_runs_loader.md) has `/proc/PID/exe`.

**Test.** `tests/bugs/sandboxes/filtered_static_program_finds_loader.sh`
