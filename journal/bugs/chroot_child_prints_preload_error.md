# The dynamic linker's error went into a connection

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** Under an inetd, a program that was executed after `chroot` sent `ERROR: ld.so: object ... cannot be preloaded` ahead of
its greeting.

**Cause.** `LD_PRELOAD` was passed on wherever the library might be.

**Fix.** A `Route` leaves the library out of the variable if it cannot be opened, or if the program or its interpreter is of another
architecture, which printed a like error. The user's own preloads stay.
[A seccomp filter](sandboxed_chroot_child_prints_preload_error.md) needed more.

**Test.** `tests/bugs/loader/chroot_child_prints_preload_error.sh`, `tests/bugs/upgrades/uninstall_puts_linker_error_in_streams.py` and
`tests/raw/test_routes.py`
