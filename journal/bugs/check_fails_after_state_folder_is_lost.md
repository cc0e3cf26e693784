# CHECK and ADD failed after the state folder was lost

A model found it, as an independent tester.

**How it showed.** The state folder was emptied under a running agent. CHECK then failed for every pod. A repeated ADD failed too, and left a file with another name, so that DEL did not remove the VM.

**Cause.** Only DEL asked the agent for its copy of the enrolments.

**Fix.** CHECK asks as DEL does. ADD asks by the namespace, which also covers a further network and a container that joins a pod. It asks only an agent that has just answered,
so a frozen one delays a container's start no longer than before.

A model then read that ADD could ask without end, if the agent's only enrolment was the holder's own and had no addresses, as an heir's has. It now asks once, and such an ADD is refused as before.

**Test.** `test_a_pod_is_still_known_once_the_state_folder_has_been_emptied` and `test_an_add_ends_if_the_agent_recalls_its_holder_with_no_addresses` in `tests/packaging/test_cni.py`
