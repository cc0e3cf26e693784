# A container that started during a leave lost its tenant

**Found by.** A tester, a model.

**How it showed.** `vm add` ignored its `nearwire/tenant`, and one given by `--tenant` was lost at its next restart.

**Cause.** During a leave the agent drops the runtime's request, so it did not know that the namespace was a container's.

**Fix.** During a leave, `vm add` reads the containers' files. It fails if their disk has stalled.

**Test.** `tests/bugs/isolation/container_started_in_leave_loses_tenant.py`
