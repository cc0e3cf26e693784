# A container with `--network=host` cannot be checkpointed once the host is registered and it has rings

**Found by.** A model, as an independent tester of the operator's tools.

**Promise.** docs/migration.md: "A container needs no command of Nearwire's".

**How it shows.** CRIU fails with `Unix socket N not found` for a channel's bell, and nearwire-runc says nothing. The container runs on.

**Cause.** `checkpoint` in src/runtime/moving.cpp departs only a container that has an enrolment, and `Bundle::vm` gives none here. By reading, it
gives none for any container of a containerd pod but the sandbox either.

**Runs.** The bug showed in each of the tester's runs. Control (own networks) and plain runc: the checkpoint succeeds. These runs were on Linux 6.18
with podman, runc and CRIU 4.2. The trigger also showed it on Debian's kernel with Debian's CRIU, in the emulator.

**Fix.** For a container with no enrolment, the runtime departs the VM of its namespace for as long as the dump takes. Only the container's own processes are roused.

**Test.** `tests/bugs/migration/host_network_container_cannot_be_checkpointed.py`
