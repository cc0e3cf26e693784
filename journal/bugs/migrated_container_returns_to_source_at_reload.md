# A reload brought a migrated container back to its source

A model found it, as an independent tester. Release 0.3.0 has it too.

**How it showed.** A pod left by `depart`, `arrive` and `remove`. While the target's agent was down, the source was reloaded, registered the pod again, and paired it with its own.

**Cause.** `vm remove` leaves the container's file, and each new worker registers every file whose namespace lives.

**Fix.** The agent stores which containers were removed by command, and skips their files until they are added or arrive again. Deleting the files would need their lock and a disk that works.

A first version cleared that only at a runtime's ADD. A model then found that a pod which had migrated back was lost at `agent leave --undo`. An arrival now also gives the VM its enrolments back, so that its next removal is stored too.

**Cost.** `state.json` has the new field `removed_containers`, and stays at format 1.

**Test.** `test_a_container_that_was_removed_by_command_stays_removed` and `test_a_container_that_has_migrated_back_is_one_again` in `tests/packaging/test_cni.py`
