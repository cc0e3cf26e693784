# Moving a podman pod's container by checkpoint and `restore --pod` resets its connections, which plain runc keeps

**Found by.** A model, as an independent tester of the operator's tools.

**Promise.** docs/migration.md: podman moves a container with no command of Nearwire's, and its partners wait 15 minutes. B6.

**How it shows.** `checkpoint --export`, `pod rm`, a new pod with the same address, `restore --import --pod`. Both ends get ECONNRESET.

**Cause.** `Enrolments::suspend` (src/control/enrolments.cpp) sees that the infra container runs on, so src/runtime/moving.cpp calls the departure
off. The infra container's `delete` then reports the VM's end.

**Runs.** The bug showed in each of the tester's runs. Control (no pod): whole. Plain runc with the pod: whole. These runs were on Linux 6.18 with
podman, runc and CRIU 4.2. The trigger also showed it on Debian's kernel with Debian's CRIU, in the emulator.

**Fix.** A pod that has only its infra container left stays departed until another container joins it. The new pod's registration is put off until its first container is restored or starts.

A pod in which another container runs on needed [a second fix](sidecars_pod_resets_checkpointed_container.md).

**Test.** `tests/bugs/migration/pods_removal_resets_checkpointed_container.py`
