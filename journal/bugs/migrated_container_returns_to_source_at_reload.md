# A reload brought a migrated container back to its source

A model found it, as an independent tester. Release 0.3.0 has it too.

**How it showed.** A pod left by `depart`, `arrive` and `remove`. While the target's agent was down, the source was reloaded, registered the pod again, and paired it with its own.

**Cause.** `vm remove` leaves the container's file, and each new worker registers every file whose namespace lives.

**Fix.** The agent stores which containers were removed by command, and skips their files until a runtime adds them again. Deleting the files would need their lock and a disk that works.

**Cost.** `state.json` has the new field `removed_containers`, and stays at format 1.

**Test.** `test_a_container_that_was_removed_by_command_stays_removed` in `tests/packaging/test_cni.py`
