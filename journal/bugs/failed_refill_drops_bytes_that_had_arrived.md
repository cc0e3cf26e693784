# A failed refill dropped bytes that the kernel already had

**Found by.** A model, as tester of [the fix that caused it](../keeping-recalled-bytes.md). It was in no release.

**How it showed.** A reset cut a long recall short, and a reader without privileges gave the socket to `cat` in a VM whose loopback was down. That got no bytes, where it used to get the 125 KB that had reached the kernel.

**Cause.** The ring took the kernel's queue back for a refill that could not work.

**Fix.** The guest first checks that the receive buffer can take the ring, and that two spare sockets can connect at the same address. Otherwise the next holder gets the kernel's part, and then the error.

**What is left.** A peek or `FIONREAD` also takes the queue back, and a later hand-over then depends on the refill.

**Test.** `tests/bugs/fork_and_exec/failed_refill_drops_bytes_that_had_arrived.py`.
