# An unredirected program's command lacks the library

**Found by.** A model, as a tester of [the fix](unseen_exec_passes_preload_to_launcher.md) that brought it in.

**How it shows.** A launcher installs a filter, sets `NEARWIRE_SECCOMP_TRIAL=yes` and calls `system`. The command runs outside Nearwire. It is the same after `aio_read` has started a program's first thread, and for any child of a program under Valgrind.

**Cause.** `LD_PRELOAD` holds only colons, and Nearwire does not see the `exec` at which it would put the library back.

**Not fixed.** Nothing was tried. The library would need a `system` and a `popen` of its own. `nearwire run --` before the command avoids it.

**Test.** `tests/bugs/sandboxes/unredirected_programs_command_lacks_library.sh` is expected to fail.
