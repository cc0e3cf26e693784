# A checkpoint after an upgrade lost the container

A model found it while it worked on [the open half](upgrade_spoils_checkpoints.md) of this fault.

**How it showed.** Nearwire was upgraded under a running container, whose checkpoint then succeeded. The restore failed with `Can't re-create deleted file`,
and the container's memory was gone. An unstripped build hid that: its library is over CRIU's limit for deleted files, so the checkpoint itself failed.

**Cause.** The container has the earlier release's files mounted and mapped, and those have been deleted.

**Fix.** Release 0.5.0 refused that checkpoint. The runtime now [replaces the deleted mount](checkpoint_after_upgrade_is_refused.md) first.

**Test.** `tests/bugs/upgrades/checkpoint_after_upgrade_loses_container.py`
