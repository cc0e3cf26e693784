# A program that was removed after its start never ran

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A parent started a Go helper and removed its file. The child nearly always exited with 126.

**Cause.** The loader opened the file by name, after the exec had been reported as done.

**Fix.** The `Route` passes the descriptor by which it examined the file. If the loader cannot run the program and the name has gone, it
executes that descriptor.

**Test.** `tests/bugs/loader/program_removed_after_start_never_runs.sh`
