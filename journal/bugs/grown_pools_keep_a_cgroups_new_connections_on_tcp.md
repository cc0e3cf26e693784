# Grown pools kept a memory cgroup's new connections on TCP

**Found by.** A model, from a failure of `test_a_reader_in_a_memory_cgroup_is_not_charged_for_its_unread_bytes` in a full run.

**How it showed.** Four writers to a slow reader grew their pools to all 8 MiB that the reader's cgroup allows. The fifth got no channel in 10 s.

**Cause.** Growth leaves an eighth of the host's budget to new channels, but could take all of a cgroup's part. The test had not met that, because
those pools used to stop at 512 KiB. The likely reason is that a reader in `accept` now maps further ahead.

**Fix.** Growth leaves an eighth of a cgroup's part too.

**Test.** That test, in `tests/agent/test_agent_memory.py`, which failed six times in six.
