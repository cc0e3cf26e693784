# A read-only root with its own /dev did not start

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** runc failed with `mkdir .nearwire: read-only file system`.

**Cause.** The wrapper added mounts without asking whether their mount points could be made.

**Fix.** Such a container gets no mounts, and runs on TCP. [The entry on entry points](../entry-points.md) has the rule.

**Test.** `tests/bugs/containers/read_only_root_with_own_dev_does_not_start.py`
