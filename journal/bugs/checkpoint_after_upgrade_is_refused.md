# A container that has run through an upgrade cannot be checkpointed

A model found it, as an independent tester. It is the open half of [an earlier bug](upgrade_spoils_checkpoints.md).

**How it shows.** The runtime refuses the checkpoint, and says why. The container runs on.

**Cause.** The upgrade has deleted the launcher that the container has mounted, and the library that it has mapped. CRIU [could not restore it](checkpoint_after_upgrade_loses_container.md).

**Not fixed.** We mounted the new launcher in the running container, and raised CRIU's limit for deleted files. The dump then failed on the old library, which still has a name in `lib/nearwire-0.4.0`,
and asked for `link-remap`. With that it failed again: CRIU must make a link in the folder as the container has it mounted, which is read-only. To make that writable would let a container change the host's library.
The container ran on each time.

A folder for each build [was weighed](../moving-by-criu.md#another-build), but not built. It would do nothing for the containers of 0.4.0.

**Test.** `tests/bugs/upgrades/checkpoint_after_upgrade_is_refused.py`
