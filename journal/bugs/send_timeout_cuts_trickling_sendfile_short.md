# A send timeout cuts short a sendfile whose reader only trickles

**Found by.** A model, while testing the fix for [a sendfile that makes steady progress](send_timeout_cuts_steady_sendfile_short.md). The bug is older than that fix.

**How it showed.** A blocking `sendfile` of 2 MiB had an `SO_SNDTIMEO` of 0.3 s, and its reader took 30 KB every 0.1 s. Plain TCP sent it all in 14 of 15 runs.
On rings the call returned after about 1.1 MiB in every run. No byte is lost, and a program that calls again after a short count goes on.

**Promise broken.** Unmodified programs see the results and error codes of plain TCP.

**Cause.** Such a reader frees some room within each timeout, but too little to make the socket look writable. `wait_for_kernel` then ends the call at its first timeout.
The kernel seems to follow a send that timed out after some bytes with another one, which finds that room. This was inferred from the runs, and not traced.

**Fix.** After a timeout, a `sendfile` tries once more. It gets a new deadline if it has moved bytes since its last timeout, as the kernel's next send would.
That alone was not enough: see [showing progress](../showing-progress.md).

**With the recall.** [The recall](../recall.md) dropped that fix, and we first blamed the send buffer that it grows. With early room back, one run in six still failed.
Sampling `ss` showed the cause. A recall sends packets of the largest size, the reader's kernel joins them, and its window opened in steps of 165 KB, 0.55 s apart. On plain TCP the steps were 30 to 65 KB.
The reader already tells the writer how much it has taken from TCP, so a `sendfile` now also starts its timeout again for each 64 KiB that has been read. No room is lent.

**Test.** `tests/bugs/sockets/send_timeout_cuts_trickling_sendfile_short.py`

**With smaller send buffers** it came back in about one run in eight. The reader takes 64 KiB in three reads, which last just over one timeout, so each wait was a near thing. A buffer that no longer grows ahead of the reader meant three times as many waits.
At a timeout, half as much now counts, which is the least step that we had seen on TCP.
