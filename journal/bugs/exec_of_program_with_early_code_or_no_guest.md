# Early code and programs with no guest read past the unread bytes

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** After an `exec`, an `ifunc` resolver and a program that uses no libc both missed the bytes that had been in the ring,
with no error.

**Cause.** The guest foretold that the next program would open a parcel, and left the kernel's socket readable meanwhile.

**Fix.** Unread bytes are always handed back at `exec`. If no agent does that, a wrapper takes the place of each of the socket's
descriptors, which a guest opens and which fails any other read. See [the design](../changing-hands.md). The forecast now decides only how
long to wait for the agent.

**Test.** `tests/bugs/fork_and_exec/exec_of_program_with_early_code_or_no_guest.py`.
