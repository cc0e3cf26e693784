# A missing command counted as started

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** `podman run -d` of a command that the image lacks exited with 0, and a script with no `#!` line was run by a shell.

**Cause.** runc looked only for the launcher, which was always there.

**Fix.** A command that is not found, or is not a Go or static program, is left to runc. [The entry on entry points](../entry-points.md) has the rule.

**Test.** `tests/bugs/containers/missing_command_counts_as_started.py` and `tests/containers/test_entry_points.py`
