# A failed `vm arrive` took effect later

A model found it, as an independent tester. The target's agent was frozen, so the command failed and the migration was called off. On thawing, that agent
announced the VM with a process that had ended, and the paused VM's connections were reset.

**Cause.** The request waited in the agent's queue, and the source yielded to the death.

**Fix.** The source [overrules it](call_off_after_targets_death_is_overruled.md) before any host applies it.

**Test.** `tests/bugs/migration/failed_arrive_takes_effect_later.py`
