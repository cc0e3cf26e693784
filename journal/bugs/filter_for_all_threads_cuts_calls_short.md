# A filter for all threads cuts calls short

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** A `recvmmsg` and a read with `SO_RCVLOWAT` gave 1 byte in place of 3, and a read's timeout of 4 s lasted 6 s. No byte was lost.

**Cause.** Each thread must be [out of the guest](../standing-aside.md) before the filter applies to it, and only one call of the kernel's can follow.

**Not fixed.** No one call finishes a half-done message and the messages after it, and a socket's timeout cannot be shortened for one call. The
filter could wait for those calls, but they may never end. Letting the guest's own addresses through the filter would open the program's sandbox.

**Attempt.** We [built a rest](../alternatives/remaining-faults/README.md) for two more calls: a `recvmsg` for the half-done message, and a read of the bytes that the low mark still lacks.
The script's `recvmmsg` then gave its 3 bytes. The read gave 2, where the kernel gives 3, since one call cannot wait for one byte and take more while the mark is 2. The timeout still began again.
The rest of a `recvmmsg` is also a call that the program never made, for which a filter may kill the thread. So it is not in the product.

**Test.** `tests/bugs/sandboxes/filter_for_all_threads_cuts_calls_short.py` is expected to fail.
