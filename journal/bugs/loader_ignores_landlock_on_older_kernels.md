# Before Linux 6.8, the loader runs a program that Landlock forbids to execute

This bug is open.

**Found by.** A model, as what is left of [a fix](loader_runs_program_that_landlock_forbids.md).

**Cause.** Those kernels read an exec's arguments before they open its file, so the question by an unreadable argument always gets the answer that allows it. Nothing shows a process that it is in a Landlock domain.

**What is left to try.** Under AppArmor or SELinux a traced child already executes the file, to learn its label, and so the bug does not show there. That child could be used everywhere. Every process with `no_new_privs` or `CAP_SYS_ADMIN` would have to pay for that at each start of a Go or static program. We have not built it.

**Test.** `tests/bugs/sandboxes/loader_ignores_landlock_on_older_kernels.py` is expected to fail.
