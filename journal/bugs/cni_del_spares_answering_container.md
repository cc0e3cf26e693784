# After CNI's DEL, a container that still answered kept its connections

A model found it while it checked the tests that this release had changed.

**How it showed.** The plugin got DEL or GC for a container whose program still ran and whose link stayed. In 0.3.0 its partners were reset
at once. Now they went on, over TCP, until the link went.

**Cause.** It followed from [asking before a reset](../asking-before-a-reset.md): a connection that answers is kept. Resetting at DEL was what cut off
a finished job's output, and what broke `podman network reload`.

**A wrong step.** Two tests failed by this, and were at first given a line that deletes the link. That changed a fault test's workload.
Both now run with the link deleted and with it kept.

**Fix.** At DEL the container's own host resets the sockets that its processes still hold on that attachment's addresses. Those that they have closed go on
delivering. [A reload's DEL](slow_network_reload_resets_connections.md) is told apart, so no wait is needed, and the error comes at once.

**Test.** The `kept` cases of `tests/packaging/test_cni.py`.
