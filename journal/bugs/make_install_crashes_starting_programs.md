# `make install` crashed programs that were starting

A model found it, as an independent tester of release 0.3.0. During an upgrade from source, a server's children died of
SIGBUS or SIGSEGV.

**Cause.** CMake writes a file under its final name, and `strip` then rewrites the same inode.

**Fix.** CMake installs to a temporary folder, and `packaging/put-in-place` renames each file into its place.

**Test.** `tests/bugs/upgrades/make_install_crashes_starting_programs.py` shows it.
