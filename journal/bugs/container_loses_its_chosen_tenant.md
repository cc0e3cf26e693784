# A container lost the tenant of its annotation

A model found it, as an independent tester.

**How it showed.** A container on a network with the CNI plugin started while the agent was away, and stayed in the network's tenant. Reading the code showed that replacing its only network did the same.

**Cause.** A new agent took only addresses from the files. The last network's DEL deleted the runtime's file too.

**Fix.** A new agent takes the name and tenant from the files if they show a start that it has not heard of. A running container keeps its file while it has no network. One that is refused its new tenant is removed from the old one.

**Test.** `tests/bugs/isolation/container_loses_its_chosen_tenant.py`
