# A static program with a filter found the loader

**Found by.** A model, as an independent tester of the changes since release 0.3.0, which does not have this fault.

**How it showed.** After its own seccomp filter, a static program read `/proc/PID/exe` or `/proc/thread-self/exe` and got the loader.
Executing that ended it with status 126.

**Cause.** Once the loader had stood aside, it knew only the spelling `/proc/self/exe`.

**Fix.** It knows `/proc/thread-self/exe` too. For `readlink` it also knows `/proc/PID/exe`, and learns the id by making the program's own call on
`/proc/self`. Opening or executing `/proc/PID/exe` directly still reaches the loader: the filter may kill for `getpid`, and a stored id would be
wrong after a fork, which the loader no longer sees.

**Test.** `tests/bugs/programs/filtered_static_program_finds_loader.sh`
