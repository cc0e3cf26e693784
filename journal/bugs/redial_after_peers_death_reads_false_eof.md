# A second dial after a death read a false end of file

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** After a reset for lost bytes, `connect` succeeded at once, and the healthy new connection read an end of file.

**Cause.** The guest makes its reset by a disconnect and a `shutdown`. That leaves a socket that can dial, with flags that dialling never clears.

**Fix.** The guest notes before its reset whether the kernel would allow another dial. `connect` then gives `EISCONN`, or reports the
error and disconnects properly, as after a real reset.

**Test.** `tests/bugs/sockets/redial_after_peers_death_reads_false_eof.py`, and the differential case `Redial.AfterADeathReportsItAndStartsAfresh`.
