# `exec` failed after a container mounted its own /dev

A model found it, as an independent tester.

**How it showed.** A static command did not start, and a dynamic one printed the linker's complaint.

**Cause.** The runtime trusted config.json that /dev/nearwire was there.

**Fix.** It looks. If the library is hidden, the command runs on TCP with its own `LD_PRELOAD`.

**Test.** `tests/bugs/containers/exec_fails_after_container_mounts_its_own_dev.py`
