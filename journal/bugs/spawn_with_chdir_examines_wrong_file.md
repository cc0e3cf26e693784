# `posix_spawn` examined the wrong file

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** With a `chdir` action and a relative path, a missing file was reported as started, and one with no execute permission was
run.

**Cause.** The parent chose the loader, before the child's file actions.

**Fix.** `posix_spawn` is only a trigger now. If the program seems to need a route, the parent's calls are redirected, and the child's own
`execve` chooses. That costs such a parent about a millisecond, once.

**Test.** `tests/bugs/loader/spawn_with_chdir_examines_wrong_file.sh`
