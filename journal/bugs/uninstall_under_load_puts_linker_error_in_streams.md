# An uninstall under load puts the linker's complaint into streams

**Found by.** A model, as an independent tester.

**How it showed.** `make uninstall` ran while an inetd-style server was starting programs whose standard error was the connection. In 4 of 9
uninstalls, a client got `ERROR: ld.so: object ... cannot be preloaded` ahead of its answer.

**Cause.** A program looks for the library before it [passes `LD_PRELOAD` on](chroot_child_prints_preload_error.md), and the file can go
before the new program's linker opens it. That program has no guest, so each of its descendants complains too.

**Fix.** None yet. The programs must stop passing the library on while it can still be loaded. Restart such servers outside Nearwire before
you uninstall.

**Test.** `tests/bugs/operator/uninstall_under_load_puts_linker_error_in_streams.py`
