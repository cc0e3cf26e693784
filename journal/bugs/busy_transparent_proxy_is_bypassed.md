# Busy connections through a transparent proxy passed the first proof

A model found it, as an independent tester of release 0.3.0. The client read bytes that the proxy should have masked.
The first fix for crossed connections did not end this.

**Cause.** The proof accepted a range of sequence numbers, and connections with the same addresses begin close together.

**Fix.** The first numbers must be equal. [Sequence numbers prove a pair](../proving-a-pair.md).

**Test.** `tests/bugs/networks/busy_transparent_proxy_is_bypassed.py` shows it.
