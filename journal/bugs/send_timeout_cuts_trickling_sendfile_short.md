# A send timeout cuts short a sendfile whose reader only trickles

**Found by.** A model, while testing the fix for [a sendfile that makes steady progress](send_timeout_cuts_steady_sendfile_short.md). The bug is older than that fix.

**How it showed.** A blocking `sendfile` of 2 MiB had an `SO_SNDTIMEO` of 0.3 s, and its reader took 30 KB every 0.1 s. Plain TCP sent it all in 14 of 15 runs.
On rings the call returned after about 1.1 MiB in every run. No byte is lost, and a program that calls again after a short count goes on.

**Promise broken.** Unmodified programs see the results and error codes of plain TCP.

**Cause.** Such a reader frees some room within each timeout, but too little to make the socket look writable. `wait_for_kernel` then ends the call at its first timeout.
The kernel seems to follow a send that timed out after some bytes with another one, which finds that room. This was inferred from the runs, and not traced.

**Fix.** After a timeout, a `sendfile` tries once more. It gets a new deadline if it has moved bytes since its last timeout, as the kernel's next send would.
That alone was not enough: see [showing progress](../showing-progress.md).

**Open again.** Since [the recall](../recall.md) a reader lends no room. The send buffer grows with the ring's bursts, and stays large when the reader slows down.

**Test.** `tests/bugs/sockets/send_timeout_cuts_trickling_sendfile_short.py`
