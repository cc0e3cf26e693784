# A rewriter adds the very bytes that it holds

This bug is open.

**Found by.** A model, as what is left of [a fix](rewriters_late_bytes_follow_ended_run.md).

**How it shows.** The writer sends `head` and `neck`. A relay turns the first into `headneck`, holds the second and acknowledges it. The writer's next bytes go by ring, and overtake it.

**Why no fix is possible.** The reader has had exactly the bytes that were written, and all are acknowledged. A relay that only joined the two segments would have sent the same packets to both ends.
No check at either end can tell the two apart, so only TCP for every connection would be right for both.

The same can happen with unlike bytes where the ends compare nothing: the last bytes went by `sendfile`, were read with `MSG_TRUNC`, or moved before the connection had its slot.
We [built a wait for bytes that both ends have seen](../alternatives/remaining-faults/README.md). The script's bytes still overtook, as they must, and the benchmark's `sendfile` of 64 MiB went from 100% on rings to none. So it is not in the product.

**A late reset.** The held bytes now [end the connection](../unannounced-bytes.md) if they come while the ring runs. After a spill, a seal or a close they still pass for the writer's.

**What is left to try.** We know of nothing.

**Test.** `tests/bugs/networks/rewriter_adds_the_bytes_that_it_holds.py` is expected to fail.
