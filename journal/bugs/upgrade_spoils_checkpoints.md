# An upgrade spoils checkpoints

A model found it, as an independent tester.

**How it showed.** A container was checkpointed under 0.3.0, and Nearwire was upgraded. The restore failed.

**Cause.** CRIU's image names the library by its path, and the container mounts that from the host, where it has been replaced.

**Fix.** From 0.5.0 on, [each image carries its library](../moving-by-criu.md#another-build). For the images of 0.4.0, the package and `make install` link the old library and loader
into `lib/nearwire-0.4.0` before they replace them. The runtime mounts that folder for any image that has none of Nearwire's files. It lies beside the installed one, since CRIU can give only a private mount a source on
another file system.

The script used to replace the files by itself, before any code of the new release could run, so nothing could pass it. It now installs as `make install` does.

A host that never had that build of 0.4.0 needs a copy of the folder. [The other order of events](checkpoint_after_upgrade_is_refused.md) has an entry of its own.

**Test.** `tests/bugs/upgrades/upgrade_spoils_checkpoints.py`
