# `ss` called an earlier release's busy program quiet

**Found by.** A tester, a model. [An earlier fix](exec_after_upgrade_and_remove_resets.md) had caused it.

**How it showed.** After an upgrade from 0.4.0, the reason for a program of that release was `little_traffic`, so nobody could see that it needed a restart.

**Cause.** That fix put such programs among a VM's idle guests, which `ss` takes for ones that have yet to offer.

**Fix.** An idle guest has a flag for that, and `ss` passes it over.

**Test.** `tests/bugs/upgrades/ss_calls_earlier_releases_program_quiet.py`
