# A command that `wordexp` ran lacked the library

**Found by.** A model, as a tester of [an unreleased fix](unseen_exec_passes_preload_to_launcher.md), which brought the bug in.

**How it showed.** In a program with no thread or socket, a command in `$(...)` ran outside Nearwire.

**Cause.** `wordexp` executes by a call inside libc, which was not redirected yet, so nothing put the library back in `LD_PRELOAD`.

**Fix.** It starts the redirection, as `system` and `popen` do.

**What is left.** The children of a program under Valgrind lack the library too, since its calls are never redirected.

**Test.** `tests/bugs/loader/wordexps_command_lacks_library.sh`
