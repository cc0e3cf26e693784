# A pod ignored the tenant of its only container

**Found by.** A model, as a lead that we then ran.

**How it showed.** A container with `nearwire/tenant=red` ran alone in a pod of Podman's, and was in the shared tenant.

**Cause.** The first container of a namespace gives the tenant, and that is the pod's infra container.

**Fix.** The first container after it may still choose. The script then showed a second fault. An agent that read a namespace's files at its start
took the path in any of them, so a VM could get the path of a container that had joined, and was lost at the next restart after that one's end. It now takes the owner's.
A tester showed that fault with a sidecar too, and that a member which is restored in a new pod lost an operator's tenant. Both of those scripts pass with this fix.

**Test.** `tests/bugs/isolation/pod_ignores_its_containers_tenant.py`
