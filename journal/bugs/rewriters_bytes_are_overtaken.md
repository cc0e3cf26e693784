# A ring overtakes bytes behind a packet rewriter

**Found by.** A model tester of release 0.4.0. [An earlier entry](../added-and-dropped-bytes.md) showed it for added bytes with a segment of their own.

**How it shows.** It needs no such segment. A relay turns `head` into `head+add`, and delays the next write, `neck`. The reader takes eight bytes, and the writer then sends `body`.
The reader gets `head+addbodyneck`, with no error. Plain TCP gives `head+addneckbody`.

**Cause.** The reader has taken as many bytes as were written, and its kernel has no more. So it opens its ring while the last bytes are still on their way.
A reader that has once caught up behind the added bytes sees that it is ahead, and stays on TCP.

**Attempts.** We modelled a proof that TCP is empty, in [`proof.pml`](../alternatives/added-and-dropped/proof.pml), and checked each form with spin.

| The proof | Overtaken in the model | Why it is not in the product |
|---|---|---|
| Equal counts, as now | Yes | |
| The writer waits until its TCP bytes are acknowledged | Yes, since the reader may have opened the ring before they came | |
| The reader asks its kernel again when it sees the run's first byte | Yes, since they may come later still | |
| The writer says that all is acknowledged, and only then does the reader look and open the ring | No | By our reading, requests and replies would never reach rings. The writer learns of the acknowledgement at its next call, when the reader already sleeps in the kernel. So that write goes by TCP too |
| The writer waits, and the reader asks again and reads the kernel's bytes first | No | Saved bytes, forks, hand-backs and takers all rely on ring bytes coming before the kernel's. Each would need the second look, and we had no time to build and test that |
| Both of those, behind a rewriter that acknowledges early | Yes | |

We built none of them, so their cost on Larkspur is not measured. The fifth is the one to try. The model has no socket maps, and [a late map](late_map_sends_bytes_round_ring.md) stays open too: it acts in the middle of a run on rings, where no such proof is made.

Keep such connections [on TCP](../../docs/operations.md#sending-traffic-to-tcp).

**Test.** `tests/bugs/networks/rewriters_bytes_are_overtaken.py`, an expected failure.
