# Commands for a VM that had left did nothing

**Found by.** A model tester.

**How it showed.** After a new worker had started, `vm remove --crashed` reset nothing for a VM that had departed and been removed. After a leave, a plain `vm remove` was forgotten by the next worker.

**Cause.** The registry and the crash monitor each kept a list of VMs that had left, and neither list was stored.

**Fix.** The registry alone keeps that list, in the store. The monitor has one call for the crash of such a VM. The test gives 16 commands in each of 10 states, and found nothing else.

**Test.** `tests/bugs/agent/commands_differ_from_model.py`
