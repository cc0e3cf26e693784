# `doctor` did not name the programs that an upgrade left on TCP

**Found by.** A model, in the part of an operator.

**How it showed.** After an upgrade from 0.4.0 every running program used TCP, and `doctor` passed.

**Cause.** No check looked for them.

**Fix.** The check `restarts` reads the version in the mailbox of each process in a VM. A deleted library would have been easier to see, but most upgrades replace it and need no restart.
A program that has never called an agent has no mailbox, so [a later fix](doctor_misses_old_forking_server.md) reads the library's file instead.

**Test.** `tests/bugs/upgrades/doctor_omits_programs_to_restart.py`
