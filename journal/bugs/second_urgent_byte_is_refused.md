# A second urgent byte is refused while the agent is away

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** With the agent frozen and the reader idle on ring bytes, a second send with `MSG_OOB` fails with `ENOBUFS`, where TCP
takes it.

**Cause.** The refusal is the fix of [the lost urgent byte](second_urgent_byte_drops_first.md). Only the reader or the agent can give the
reader's socket `SO_OOBINLINE`, and without that its kernel drops the first byte.

**Fix.** None. No byte is lost, and the send works once the agent is back or the reader has read.

**Test.** `tests/bugs/hands/second_urgent_byte_is_refused.py`.
