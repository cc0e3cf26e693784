# `ss` blames an idle program that has arrived

**Found by.** A tester, a model.

**How it showed.** After a migration, `ss` gives `not_under_nearwire` for a program that has been on rings and is idle.

**Cause.** The agent does not survey a VM that arrives, so it does not know that VM's idle guests.

**Fix.** The first listing of such a VM surveys it, so the arrival itself costs no more.

**Test.** `tests/bugs/monitoring/ss_blames_arrived_idle_program.py`
