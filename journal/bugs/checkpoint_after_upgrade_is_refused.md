# A container that has run through an upgrade cannot be checkpointed

A model found it, as an independent tester. It is the open half of [an earlier bug](upgrade_spoils_checkpoints.md).

**How it shows.** The runtime refuses the checkpoint, and says why. The container runs on.

**Cause.** The upgrade has deleted the launcher that the container has mounted, and the library that it has mapped. CRIU [could not restore it](checkpoint_after_upgrade_loses_container.md).

**Not fixed.** A folder for each build [was weighed](../moving-by-criu.md#another-build), but not built. It would do nothing for the containers of 0.4.0.

**Test.** `tests/bugs/upgrades/checkpoint_after_upgrade_is_refused.py`
