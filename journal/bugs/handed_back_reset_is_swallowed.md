# A reset that was handed back read as an end of file

**Found by.** A model, with fresh generated sequences. About one series of 4,500 in nine had it, and the seed that CI uses did not.

**How it showed.** A peer died on unread ring bytes after some of its own had spilled. The survivor set `SO_RCVLOWAT` or passed the socket,
read every byte, and then got 0.

**Cause.** The hand-back moved the held error to the kernel, and noted it as reported. The kernel's `ECONNRESET` then passed for a second
reset, which the guest drops.

**Fix.** A socket that has been rebuilt drops no reset.

**Test.** Two of the sequences that always run, in `tests/differential/sequences/generate.cpp`.
