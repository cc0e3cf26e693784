# A child that met EMFILE lost its unread bytes

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A forked child ran out of descriptors once. Its parent closed the socket and served the next connection. The child then
read a clean EOF without the first 1,000 bytes.

**Cause.** The parent knew that a child still needed the ring only by a lock on the channel's bell. At `EMFILE` the child gave the bell up,
and the parent freed the bytes.

**Fix.** A fork ends the process's rings and saves their unread bytes first, and no child maps a channel. See [the
design](../changing-hands.md).

**Test.** `tests/bugs/descriptors/child_at_descriptor_limit_loses_bytes.py`.
