# An upgrade spoils checkpoints

A model found it, as an independent tester.

**How it showed.** A container was checkpointed under 0.3.0, and Nearwire was upgraded. The restore failed.

**Cause.** CRIU's image names the library by its path, and the container mounts that from the host, where it has been replaced.

**Fix.** None; this is open. Each release could be mounted from a folder of its own, but those could never be removed while some image may
need one, another host would lack them, and 0.3.0's containers have the old path. The failure is visible, and the image restores once its
release is installed again.

From 0.5.0 on, [each image carries its library](../moving-by-criu.md#another-build), so only older checkpoints are spoiled. [The other order of events](checkpoint_after_upgrade_loses_container.md) lost
the container for good, and is now refused.

No change to this release can pass the script. The image leaves out the library's clean pages, 0.3.0 made no copy of them, and the upgrade has replaced the only one before any code of this release runs.

**Test.** `tests/bugs/upgrades/upgrade_spoils_checkpoints.py`
