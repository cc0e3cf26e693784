# An exec after a downgrade skipped unread bytes

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** The host went back to 0.2.0 under a running program, which then executed `cat` on its socket. That missed the unread
bytes and read a clean EOF.

**Cause.** The guest saw a library on disk, and left the bytes in a parcel that 0.2.0 does not know.

**Fix.** Unread bytes are always handed back at `exec`. If no agent does that, a wrapper takes the place of each of the socket's
descriptors, which a guest opens and which fails any other read. See [the design](../changing-hands.md). That release's agent refuses the
request, so its programs get an error.

**Test.** `tests/bugs/upgrades/downgrade_then_exec_skips_bytes.py`.
