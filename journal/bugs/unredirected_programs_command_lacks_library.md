# An unredirected program's command lacks the library

**Found by.** A model, as a tester of [the fix](unseen_exec_passes_preload_to_launcher.md) that brought it in.

**How it shows.** A launcher installs a filter, sets `NEARWIRE_SECCOMP_TRIAL=yes` and calls `system`. The command runs outside Nearwire. It is the same after `aio_read` has started a program's first thread, and for any child of a program under Valgrind.

**Cause.** `LD_PRELOAD` holds only colons, and Nearwire does not see the `exec` at which it would put the library back.

**Fix.** In such a process, `environ` names the library's path while `system`, `popen` or `wordexp` runs, after the usual look. The variable is swapped by its pointer, since another thread's `exec` could read half of a name that was written in place.
`posix_spawn` takes the way that it had under a filter.

Valgrind's children stay on TCP. Its tools are static programs that cannot have the loader, and would pass the name on unchecked.

**Test.** `tests/bugs/sandboxes/unredirected_programs_command_lacks_library.sh`
