# A repeated DEL unregistered a living container

A model found it, as an independent tester.

**How it showed.** A container with no pod name was on two CNI networks. After a second DEL of the first, which the specification allows, it was no longer a VM,
and its connections on the other network stayed on TCP.

**Cause.** The plugin ends an attachment that nobody knows by its name, for the sake of containers that release 0.2.0 registered. The VM still had the first attachment's name.

**Fix.** The agent spares a VM that has enrolments, if none of them is that attachment's. The plugin's files cannot decide that, since they may have been lost.

**Test.** `test_a_repeated_del_of_the_first_network_spares_the_second` in `tests/packaging/test_cni.py`
