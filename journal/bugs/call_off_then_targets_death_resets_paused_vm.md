# A target's death just after a call-off reset the paused VM

A model found it, as an independent tester of [an earlier fix](call_off_after_targets_death_is_overruled.md). The code before that fix fails too.

**Cause.** The two hosts overrule each other a few times. A corrected update is not acknowledged, so the target's next word reached the source a round later than it
reached the partner, which applied the death meanwhile.

**Fix.** A host that a correction makes speak again tells the corrector at once.

**Test.** `tests/bugs/migration/call_off_then_targets_death_resets_paused_vm.py`
