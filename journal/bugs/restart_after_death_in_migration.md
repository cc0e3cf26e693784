# A VM that died while migrating and was restarted left its partners waiting

A model found it, as an independent tester of release 0.3.0. They got no error until the new run had booted, and none
at all behind its firewall.

**Cause.** The next owner's announcement ended the doubt, and a missing VM was not noted as a dead predecessor.

**Fix.** It is noted now, and its old connections must answer. [A socket is reset only when its own connection stays
silent](../asking-before-a-reset.md).

**Test.** `tests/bugs/migration/restart_after_death_in_migration.py` shows it.
