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
| The writer waits, and the reader asks again and reads the kernel's bytes first | No | Such bytes may also come from a write that went round the guest after the ring's. The reader cannot tell, so in the product it resets the connection |
| Both of those, behind a rewriter that acknowledges early | Yes | |

**Fix.** A run on a ring that follows TCP bytes now has three checks. `tests/model/rewriter.pml` has the first and the last.

1. The writer begins the run only once all its TCP bytes are acknowledged. The reader sends that acknowledgement as it opens the ring, so a request and its reply take rings as soon as before.
2. The writer stays on TCP if the acknowledgement came after the reader had found its queue empty. The kernel times that to a tick of its clock. A reader that writes over TCP hides that time, so it looks again itself.
3. Before it takes the run's first byte, the reader asks its kernel again. If that has bytes which the writer never announced, the connection is reset.

The first two keep the connection, and its order. Larkspur had 98.3% of its bytes on rings in one quick run.

**Cost.** Each return from TCP makes four more system calls. A direction stays on TCP for as long as its acknowledgements come late, as over a link with a delay of several milliseconds.

**What remains.** [A rewriter that acknowledges bytes itself](early_acknowledgement_hides_rewriters_bytes.md) defeats these checks, and so do bytes that come within two ticks of the reader's look.
They have [a fourth](rewriters_late_bytes_follow_ended_run.md). [A late map](late_map_sends_bytes_round_ring.md) acts in the middle of a run, where no proof is made.

A conntrack helper that the agent misses is now such a rewriter like any other. The agent still keeps a connection on TCP if it finds a helper, since that must see the bytes to open FTP's ports.

**Tests.** `rewriters_bytes_are_overtaken.py` and `rewriters_late_bytes_are_overtaken.py`, in `tests/bugs/networks`.
