# VMs used up the agent's open files

A model found it, as an independent tester.

**How it showed.** Under a hard limit of 1,024, `vm add` went on until the agent had no descriptor left, and a hand-back then lost its connection.
The packaged unit's limit is far higher.

**Cause.** A VM's own descriptors were counted, but never refused.

**Fix.** A VM that would reach into the reserved quarter is refused.

**Test.** `tests/bugs/agent/vms_use_up_the_agents_open_files.py`
