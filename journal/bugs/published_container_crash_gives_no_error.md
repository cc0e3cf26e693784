# A crash behind a published port gave no error

A model found it, as an independent tester of an earlier fix.

**How it showed.** A container dialled another host's published port. The container behind it crashed while its host lived, and the client's
read never ended.

**Cause.** A VM stood in for its host's address only when the host fell silent.

**Fix.** Its death does too. So each end of a container costs one keepalive on each idle connection that other hosts' containers have to its
host.

**Test.** `tests/bugs/fleet/published_container_crash_gives_no_error.py`
