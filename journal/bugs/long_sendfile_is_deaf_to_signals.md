# A long sendfile puts off a signal's handler for seconds

**Found by.** A model, while testing the system as an independent tester.

**How it showed.** A `sendfile` had a source that was slower than its reader. An alarm ended it at once on plain TCP. On rings the handler ran up to 2.5 s late, after
hundreds of megabytes more. Another thread's `ioctl(FIONBIO)` on the socket waited for the call too.

**Promise broken.** Unmodified programs see the results and error codes of plain TCP. A signal ends a blocking call.

**Cause.** The kernel looks for a signal after each piece of a `sendfile`. The guest holds the signal, and looks for it only when the call has to wait for room.
`fill_ring` and `write_kernel_at_once` go on for as long as the reader keeps up, and `fill_ring` keeps the sending turn meanwhile.

**Fix.** Both loops end a `sendfile` or a `splice` that has moved 64 KiB once a signal is held. That costs no system call. `fill_ring` still keeps the turn,
so another thread's `ioctl(FIONBIO)` waits for as long as the reader keeps up. Giving the turn away there would change how threads' calls interleave.

**Test.** `tests/bugs/signals/long_sendfile_is_deaf_to_signals.py` showed the bug in 20 of 20 runs, but needs a reader that keeps up.
