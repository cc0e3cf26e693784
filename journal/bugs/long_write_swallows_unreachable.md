# A long write swallowed `EHOSTUNREACH`

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** A blocking send returned short when its connection timed out with a routing error, and the next read
gave a clean end of file.

**Cause.** The send's second kernel call took the error, which was not on the list of those to keep.

**Fix.** The same as for waitall-turns-unreachable-into-eof.md.

**Test.** `tests/bugs/sockets/long_write_swallows_unreachable.py`.
