# A container with no VM lost its tenant

**Found by.** A tester, a model.

**How it showed.** A container with `nearwire/tenant=red` shared memory with another tenant in three cases. It had started with no network, a sidecar had ended while it had none, or it was not under Nearwire and a sidecar was.

**Cause.** The choice was kept only in an enrolment, and a container with no VM had none.

**Fix.** A container that names a tenant always has an enrolment, which has no address if it makes no VM. A sidecar's end leaves that alone.
A sidecar brings no address, so in the third case it stays on TCP.

**Test.** `tests/bugs/isolation/container_without_vm_loses_tenant.py`
