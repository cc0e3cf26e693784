# A taker could copy saved bytes that had just been wiped

**Found by.** A model, as it read [its own change](fork_takes_a_page_for_each_unread_socket.md). It is in no release.

**How it showed.** A process took a socket with `pidfd_getfd` while the holder was closing it. It read zeros, or missed the unread bytes.

**Cause.** The holder frees its copy just before the close takes its mark away. A taker's read used to fail then, but a shared page stays mapped.

**Fix.** The holder clears the size first, and the taker reads it again after the bytes.

**Test.** `tests/bugs/passing/taker_copies_wiped_bytes.py`
