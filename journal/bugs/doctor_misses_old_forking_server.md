# `doctor` did not name an old server that forks

**Found by.** A model, as a tester.

**How it showed.** After the upgrade from 0.5.0, a server that forks for each connection stayed on TCP, and `doctor` said that no program needed a restart.

**Cause.** [The check](doctor_omits_programs_to_restart.md) read the version in a process's mailbox. Such a parent never calls the agent, and so has none.

**Fix.** The library and the loader carry the messages' version in a section, and `doctor` reads it from the file that a process has mapped. It names only those that have a socket or a mailbox, since a shell gives its commands the new library.

**Test.** `tests/bugs/upgrades/doctor_misses_old_forking_server.py`
