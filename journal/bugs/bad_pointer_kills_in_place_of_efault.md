# A bad pointer killed in place of EFAULT

**Found by.** A model, as an independent tester of the changes since release 0.3.0, which does not have this fault.

**How it showed.** `fexecve` with a bad environment died of `SIGSEGV`. So did `open` with a bad path, in a static program with its own
seccomp filter.

**Cause.** `Route` read the environment unguarded, and `disguise_without_calls` read the path so.

**Fix.** Half is fixed: an exec whose environment cannot be read goes to the kernel as it is. The path is still open. By then the guest has no
handler for faults, and the filter may kill for any call that could test the address. Making the program's own call first would open or execute
the loader. Neither was built.

**Test.** `tests/bugs/programs/bad_pointer_kills_in_place_of_efault.sh`
