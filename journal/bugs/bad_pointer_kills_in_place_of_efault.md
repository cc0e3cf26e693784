# A bad pointer killed in place of EFAULT

**Found by.** A model, as an independent tester of the changes since release 0.3.0, which does not have this fault.

**How it showed.** `fexecve` with a bad environment died of `SIGSEGV`. So did `open` with a bad path, in a static program with its own
seccomp filter.

**Cause.** `Route` read the environment unguarded, and `disguise_without_calls` read the path so.

**Fix.** An exec whose environment cannot be read goes to the kernel as it is. For the path, the loader [reads the filter](../standing-aside.md), and
has `rt_sigprocmask` test the address if that is allowed. Under a filter that forbids it, the program still dies.

**Test.** `tests/bugs/sockets/bad_pointer_kills_in_place_of_efault.sh`
