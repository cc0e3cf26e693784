# `closefrom` spun on the guest's descriptors

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A loop that closes what `/proc/self/fd` lists until nothing is left never ended.

**Cause.** The guest's descriptors were listed, and `close` left them open.

**Fix.** Once the program has tried to close one, `getdents64` leaves them out of that folder. Hiding them always would have blinded the
tests that count leaked descriptors there. Closing them would end the rings of every daemon that closes all numbers.

**Test.** `tests/bugs/descriptors/closefrom_spins_on_private_descriptors.sh`. It now sets `NEARWIRE_SECCOMP_TRIAL=yes`, or its filter would keep
it on TCP and it would test nothing.
