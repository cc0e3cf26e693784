# A Go daemon could not execute itself after dropping root

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** Executing `/proc/self/exe` as another user gave EPERM, if the file had been replaced or lay in a closed folder.

**Cause.** A program that started as root kept no descriptor of its file, and only root may follow a link in `map_files`.

**Fix.** The loader always keeps one. An existing test then found one descriptor too many in `/proc/self/fd`, so that listing leaves it out.

**Test.** `tests/bugs/loader/reexec_fails_after_dropping_root.sh`
