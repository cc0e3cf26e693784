# A container that had run through an upgrade could not be checkpointed

A model found it, as an independent tester. It was the open half of [an earlier bug](upgrade_spoils_checkpoints.md).

**How it showed.** The runtime refused the checkpoint, and said why. The container ran on.

**Cause.** The upgrade had deleted the launcher that the container had mounted, and the library that it had mapped. CRIU [could not restore that](checkpoint_after_upgrade_loses_container.md).

**Fix.** Only the mount was in the way. Before a dump the runtime mounts the new launcher in its place. CRIU saves the deleted library in the images, and at the restore
it gives that a second name for a moment, in the host's folder. So that folder must be on a writable file system.
A busy program of the earlier release also goes on calling the agent, which hangs up on it. That leaves an error on its Unix socket, on which CRIU failed, so a departure now takes it.

**A wrong guess.** A first attempt did the same for a container of 0.4.0, and we took its failure for a general one. But only the library of that release keeps a name after an upgrade, in `lib/nearwire-0.4.0`.
CRIU then wants to make a link during the dump, in a folder that is read-only there. Such a dump still fails and the container runs on. So does one whose deleted library is over CRIU's
limit of 1 MiB, as an unstripped one is.

A folder for each build [was weighed](../moving-by-criu.md#another-build), but not built.

**Test.** `tests/bugs/upgrades/checkpoint_after_upgrade_is_refused.py`. It also restores a checkpoint that 0.5.0 made of a busy connection.
