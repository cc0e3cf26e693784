# Other processes see the loader

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** A static program's `/proc/PID/exe` named the loader, and its running file could be opened for writing.

**Cause.** The kernel executed the loader.

**Not fixed.** `PR_SET_MM_EXE_FILE` gave `EPERM` without privilege, and the kernel also wants the old file unmapped first. So each process would need a private copy of the
loader's 440 KiB, with no name for profilers, and the disguise would stay for those without the privilege. A trial of that could not be finished, since the machine refused the call
even to root.

**Test.** `tests/bugs/loader/N123_others_see_the_loader.sh` is expected to fail.

**The kernel's source** agrees. After `exec`, only `replace_mm_exe_file` changes that link and bars writes to the new file. It gives `EBUSY` while the old file is mapped, and `prctl` asks for a capability first. So a loader cannot cure this for an ordinary process.

## Executing the real file

We then [built](../alternatives/remaining-faults/README.md) another way in, which needs no privilege. The loader forks a tracer and executes the program's own file. At that `exec` the tracer maps the loader into the new program, starts it there, and leaves.

| Check | Result |
|---|---|
| This script, and the link of a program that is not root's | Right |
| [A filtered program's replacement](filtered_program_opens_its_replacement.md) | Right, since no disguise is needed |
| 32 other scripts with static or Go programs, and 121 tests of static programs, routes and surroundings | Pass |
| 80 migrations of a VM that keeps starting BusyBox | None failed. We had expected the lab to meet the tracer |
| A start of `busybox true`, best of 300 in each of three rounds on busy cores | 1.68 to 1.81 ms, against 1.14 to 1.26 with today's loader and 0.42 to 0.45 without Nearwire |
| Under `strace -f` | The loader is the executable as before, since a process has one tracer |
| gdb on a static program that waits for a socket | **No frame has a name.** Two of the six tests of that fail |

gdb reads the unwind tables of the executable and of the libraries in its list, and the loader is then neither. `PR_SET_MM_MAP` lets any process change the kernel's copy of `AT_PHDR`, so we pointed that at a list with the loader in it.
gdb then found the loader in a stripped BusyBox, but not in a static glibc program with symbols, for which it did not use the kernel's copy. By reading, it cannot work for a dynamic or position-independent program either, which has a list of its own.

**It is not in the product.** It takes away the stack of every thread that waits in the guest, and it replaces nothing: today's way and its disguise must stay for a traced program, or where `ptrace` is forbidden.
A change of the link by `PR_SET_MM_MAP` was not built. It would cost gdb the same, and serve only privileged programs.

**What is left to try.** The same start for Go programs alone, whose users seldom use gdb. Before that, the tracer's `SIGCHLD` must not be able to hide another child's, and it must be run under Yama, AppArmor and the container runtimes.
