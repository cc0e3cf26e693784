# A rewriter's late bytes followed a run that had ended

**Found by.** A model, by reading [an earlier fix](rewriters_bytes_are_overtaken.md). The script then read `bodyneck` for `neckbody`, after a close and after a write over TCP.

**Cause.** The late bytes came too soon after the reader's look for the kernel's clock to show it. And once the writer had sealed the ring or returned to TCP, the reader took them for later ones.

**Fix.** The two ends compare their last TCP bytes as well as their counts (`src/protocol/channel/last_bytes.hpp`). The writer stays on TCP while they differ, so a false alarm costs no connection.
The digests use bits of the tail word that an empty ring does not need, and the layout keeps its number. Unlike bytes pass once in 16,383 times or less, or once in 31 if under 31 have moved since the slot was taken.

**Cost.** Each read or write over TCP on a socket with a slot copies and sums up to 31 bytes. Calls on rings pay nothing.

**What remains.** [Bytes that are alike, or that an end has not seen](rewriter_adds_the_bytes_that_it_holds.md).

**Test.** `tests/bugs/networks/rewriters_late_bytes_follow_ended_run.py`
