# An uninstall under load put the linker's complaint into streams

**Found by.** A model, as an independent tester.

**How it showed.** `make uninstall` ran while an inetd-style server was starting programs whose standard error was the connection. In 4 of 9
uninstalls, a client got `ERROR: ld.so: object ... cannot be preloaded` ahead of its answer.

**Cause.** A program looks for the library before it [passes `LD_PRELOAD` on](chroot_child_prints_preload_error.md), and the file can go
before the new program's linker opens it. That program has no guest, so each of its descendants complains too.

**Fix.** `make uninstall` and the package's `prerm` give the library the sticky bit, and wait 3 s before it is removed. A program takes a
library with that mark for gone, while the linker still loads it for those that are starting. A start that is held up for longer, a program
of an earlier release, and files that are removed by hand can still bring the complaint.

**Cost.** An uninstall takes 3 s longer, and each `exec` makes one or two more calls to `fstatat`.

**Test.** `tests/bugs/upgrades/uninstall_under_load_puts_linker_error_in_streams.py`
