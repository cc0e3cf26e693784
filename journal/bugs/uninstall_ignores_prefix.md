# `make uninstall` ignored `PREFIX`

A model found it, as an independent tester. Release 0.3.0 has it too.

**How it showed.** With two installations, `make uninstall PREFIX=A` removed the one that had been installed last.

**Cause.** It removed the files of CMake's manifest, which lists only the last.

**Fix.** A `PREFIX` that is given takes the place of the manifest's. One that holds no installation is refused.

**Test.** `test_uninstall_removes_the_prefix_that_it_is_given` in `tests/packaging/test_package.py`
