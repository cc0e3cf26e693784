# A deleted library put the linker's complaint into a stream

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** The library was deleted by hand under an inetd-style server. A client got `ERROR: ld.so: object ... cannot be preloaded` ahead of its answer.

**Cause.** The file could go between the parent's look and the linker's.

**Fix.** The parent keeps the file open, and names it as `/proc/PID/fd/.//N`. The library closes that descriptor as it starts. [An earlier trial](uninstall_outlasts_held_start.md) of this had failed in the first three of these ways.

| Danger | Answer |
|---|---|
| The actions of `posix_spawn` close or replace the descriptor | That function now starts the redirection, so the file is opened in the child, after its actions |
| There is no `/proc` | The parent opens the name itself, and passes nothing unless it leads to the same file |
| A debugger gets the name | It has the process's id, and the library puts its true path in the linker's list |
| A program loads a file of its own as `/proc/self/fd/N`, and gets the library | The odd spelling keeps the two names apart |
| Nothing closes the descriptor | A program gets it only if it is known to be dynamic, and gains no privileges. An earlier release's library goes by its path |

**What is left.** systemd cannot pass a descriptor. Nor can a launcher with a filter of its own, if it is static or uses `posix_spawn`. Those name the path just after a look, which an uninstall's mark and pause cover, and a deletion by hand does not. So [a program whose standard error is a socket](deleted_library_puts_error_in_launchers_stream.md) gets no library from them.
A program whose linker ignores the variable because of a security module keeps one read-only descriptor of the library.

**Cost.** An `exec` makes about 25 more calls. A program that calls `posix_spawn` now pays for the redirection, once.

**Test.** `tests/bugs/upgrades/deleted_library_puts_linker_error_in_stream.py` and `tests/raw/test_routes.py`
