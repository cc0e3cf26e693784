# A container that was checkpointed with no agent was taken for crashed

**Found by.** A model, as an independent tester of the operator's tools.

**How it showed.** The next agent reset its partner before the restore.

**Cause.** That agent found only that the namespace had gone.

**Fix.** The runtime leaves a file with the time limit in `/run/nearwire/restored`. The next agent announces the VM as awaited for the rest of that time.

**Test.** `tests/bugs/migration/checkpoint_without_agent_resets_partner.py`
