# A holder outside Nearwire loses the socket's own address

**Found by.** A model, while writing the manual of an earlier release.

**How it showed.** After a peer's death on unread ring bytes, `getsockname` gives the wildcard.

**Cause.** Only a disconnect puts a reset into the kernel's socket without the agent, and it clears an address that was not bound.

**Fix.** None, and the bug is open. A guest answers from marks, which no other program reads. A guest that held the socket before the reset
does not look for them either.

**Test.** `tests/bugs/record/earlier_holder_loses_own_address.py`.
