# The loader ran a program that Landlock forbids to execute

**Found by.** A model, as a tester.

**How it showed.** A sandbox let a folder be read but not executed. A static program there ran under Nearwire, where the kernel gives `EACCES`. So did one that was open for writing, where it gives `ETXTBSY`.

**Cause.** The choice of the loader asked `faccessat2`, which Landlock does not see. The loader then only read the file.

**Fix.** The kernel is asked by an `execve` whose arguments cannot be read. Since Linux 6.8 it opens the file first, so it answers `EFAULT` only if that was allowed. After any other answer the program itself is executed, and its caller gets the kernel's error.
`AT_EXECVE_CHECK` is meant for this, but it needs Linux 6.14, and a seccomp filter that allows `execve` may kill for `execveat`. [Older kernels](loader_ignores_landlock_on_older_kernels.md) still have the bug, unless they have AppArmor or SELinux.

**Cost.** A tracer or an audit log sees one failed `execve` before each start of a Go or static program, and two if it has a dynamic linker or a script.

**Test.** `tests/bugs/sandboxes/loader_runs_program_that_landlock_forbids.py`
