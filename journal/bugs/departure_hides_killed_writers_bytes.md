# After a departure, a child read a clean end in place of a killed writer's bytes

**Found by.** A model, as a tester of the core's stream.

**How it showed.** A writer was killed, its reader's VM departed and arrived, and a forked child read. It got an error and no bytes, or a clean end if its parent had read `SO_ERROR`.

**Cause.** CRIU refuses locks, so a process that lets go of its host removed all marks, even from a socket whose ring still had bytes. They never came back.

**Fix.** Such a socket keeps its marks if it has relatives, and a dump then needs `--file-locks`. Without relatives it loses them, and a fork sets them again.
The departure also notes a pending reset in a socket option, which outlived the reset that stood for a FIN. The refill now clears it.

**Not taken.** A refill at the departure would need no marks. But a refill that fails costs the bytes, and a departure keeps resets out of the VM, which a refill ends with.

A program that [takes such an unmarked socket](taker_after_departure_misses_killed_writers_bytes.md) gets an error.

**Test.** `tests/bugs/migration/departure_hides_killed_writers_bytes.py`, and two planted bugs in `tests/model/holders.pml`.
