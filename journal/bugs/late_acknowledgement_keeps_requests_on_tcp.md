# A late acknowledgement kept requests on TCP

**Found by.** A model tester of [the proof that TCP is empty](rewriters_bytes_are_overtaken.md), which caused it.

**How it showed.** Packets took 0.2 ms. With 30 of 3,000 requests forced onto TCP, between 1,572 and 2,835 went there.

**Cause.** The reply by ring always beat the acknowledgement of its request, so each next request found TCP in use.

**Fix.** The fourth such blocking write in a row waits up to 4 ms for the acknowledgement. So do the eighth, the sixteenth and so on, which is six in 256 at most.
The first does not wait, since a rewriter's late bytes would then arrive too soon for the writer to see that they were late.

**Test.** `tests/bugs/networks/late_acknowledgement_keeps_requests_on_tcp.py`
