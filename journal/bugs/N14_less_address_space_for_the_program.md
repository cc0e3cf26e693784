# A program has less address space

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** A program that had 256 KiB to spare under `ulimit -v` on plain TCP died as its stack grew.

**Cause.** The library, the spare stacks and the channels count against that limit. Channels are [given back](../memory-limits.md) when a call fails,
but a stack grows with no call.

**Not fixed.** The library alone, at 540 KiB, is larger than that margin, and is mapped before any of its code runs. An index of 256 KiB is now mapped only when it
is needed. Leaving the library out under any `ulimit -v` would cure it, but takes the rings from every service that has a generous limit.

**Attempts.** We [built two](../alternatives/remaining-faults/README.md). One raised the limit by 3 MiB as the guest starts. The script still died, since `ulimit -v` and `prlimit` set the hard limit too, and
raising that needs a capability which the process lacked. Where it works, the program reads a limit that nobody set, and each `exec` adds to it. The other left the library out of every program that is started under a limit.
The script passed, but on TCP, and so would every service with a limit. Neither is in the product.

**Test.** `tests/bugs/loader/N14_less_address_space_for_the_program.sh` is expected to fail.
