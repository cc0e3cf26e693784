# A container's runtime undid the operator's command

A model found it, as an independent tester.

**How it showed.** `vm add --tenant` isolated a container. A second network, a repeated ADD, a network's end or an undone leave put it back in its network's tenant, and dropped an address that the operator had added. A network's end undid `vm remove`.

**Cause.** The plugin, the runtime and the operator each sent the VM's whole record, and the last one won.

**Fix.** The agent stores what `vm add` has said of a namespace as an *order*, apart from the VM, and amends each automatic registration by it. An order ends with the namespace or its last container. The end of a network or sidecar leaves a removed VM removed. A first version ignored a repeated ADD too, but `test_cni.py` takes that for a new registration, so it stayed one until [a later fix](registration_undoes_removal.md).

**Test.** `tests/bugs/isolation/automatic_registration_undoes_operator.py`
