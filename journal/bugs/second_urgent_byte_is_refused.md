# A second urgent byte was refused while the agent is away

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** With the agent frozen and the reader idle on ring bytes, a second send with `MSG_OOB` failed with `ENOBUFS`, where TCP
takes it.

**Cause.** The refusal was the fix of [the lost urgent byte](second_urgent_byte_drops_first.md). Only the reader or the agent can give the
reader's socket `SO_OOBINLINE`, and without that its kernel drops the first byte.

**Fix.** Before the first urgent byte, the writer [sends its ring's last byte over TCP](../the-last-byte.md). The urgent byte is then not at
the head of the kernel's queue, and is kept with no option.

**Test.** `tests/bugs/sockets/second_urgent_byte_is_refused.py`.
