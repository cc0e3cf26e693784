# A second urgent byte made the first vanish

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** With the agent frozen and the reader idle on ring bytes, the first of two urgent bytes was dropped, where TCP keeps it as
an ordinary byte.

**Cause.** The reader's kernel sees the first urgent byte at the head of its queue, and so takes it for one that the reader has reached.
`SO_OOBINLINE` prevents that. The writer waited a second for the reader to get it, and ignored the outcome.

**Fix.** While the reader has neither read its ring nor got the option, a second urgent send fails with `ENOBUFS`, and nothing is lost.
Holding the option for a slot's whole life was rejected: see [the design](../changing-hands.md). The refusal [has since gone](second_urgent_byte_is_refused.md).

**Test.** `tests/bugs/sockets/second_urgent_byte_drops_first.py`. It now repeats a refused send once the agent is back, and judges the same
bytes.
