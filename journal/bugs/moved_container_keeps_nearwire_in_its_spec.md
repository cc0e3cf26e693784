# A moved container kept Nearwire in its description

**Found by.** A tester, a model.

**How it showed.** After one move, a container ignored `containers.by_default = false` at each restart, and `podman commit` kept `LD_PRELOAD`. After a move to another build and back, it could not start at all.

**Cause.** Podman's export makes the rewritten `config.json` the container's lasting description.

**Fix.** A checkpoint takes Nearwire out of the command in Podman's copy of that file. Each later start takes out the mounts and the mark too, and then decides afresh.

**Test.** `tests/bugs/containers/moved_container_keeps_nearwire_in_its_spec.py`
