# A static program with a filter ran the loader

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** After its own seccomp filter, a static program opened `/proc/PID/exe` and got the loader. Executing that ended it with status 126.

**Cause.** The loader dared not ask for its id.

**Fix.** It [reads the filter](../standing-aside.md), and calls `getpid` if that is allowed. Otherwise it uses the id that it had when the filter went
in.

**Test.** `tests/bugs/sandboxes/filtered_static_program_runs_loader.sh`
