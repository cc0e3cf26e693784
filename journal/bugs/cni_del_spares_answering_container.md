# After CNI's DEL, a container that still answers keeps its connections

**Open.** A model found it while it checked the tests that this release had changed.

**How it shows.** The plugin gets DEL or GC for a container whose program still runs and whose link stays. In 0.3.0 its partners were reset
at once. Now they go on, over TCP, until the link goes. In a real chain the next plugin deletes the link, and the error then comes after 1.5 s.

**Cause.** It follows from [asking before a reset](../asking-before-a-reset.md): a connection that answers is kept. Resetting at DEL was what cut off
a finished job's output, and what broke `podman network reload`.

**A wrong step.** Two tests failed by this, and were at first given a line that deletes the link. That changed a fault test's workload.
Both now run with the link deleted and with it kept, and the second is expected to fail.

**A fix that was not tried.** If no ADD follows within 1.4 s, the container's own host could destroy the sockets that its processes still hold, as it does for `vm remove --crashed`.

**Test.** The `kept` cases of `tests/packaging/test_cni.py`.
