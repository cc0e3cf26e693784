# A peek showed a ring's last byte twice

**Found by.** A model, which read it in the code. It is in no release.

**How it showed.** A tracer held a peek between the ring and the kernel's queue, while the writer forked with the agent away. The peek gave 1,001 of
1,000 bytes. `FIONREAD` counted the same.

**Cause.** A read claims the ring's bytes, so the writer cannot [take the last one back](../the-last-byte.md) afterwards. A peek claims nothing.

**Fix.** The writer freezes the ring before it sends the byte. So a peek that finds the ring frozen after it has asked the kernel begins again.
`FIONREAD` counts the ring a second time if the kernel has any bytes, and takes the lower count.

A related lead was that `FIONREAD` is one too high if an urgent byte follows the last byte. With one or two urgent bytes it gave the kernel's counts, or
`ENOBUFS` while the agent stayed frozen.

**Test.** `tests/bugs/sockets/peek_shows_last_byte_twice.py`
