# A checkpoint with `--leave-running` calls off a departure that the operator had made, and the container returns to rings

**Found by.** A model, as an independent tester of the operator's tools.

**Promise.** M6 and M13: after `vm depart`, nothing is written to the VM's rings until `vm arrive`.

**How it shows.** `vm depart`, then `podman container checkpoint --leave-running`. `vm list` says `present`, and `ss` says `shm`.

**Cause.** `checkpoint` in src/runtime/moving.cpp calls `arrive` without asking whether the departure was its own.

**Runs.** The bug showed in each of the tester's runs. Control: it stays departed. Plain TCP does not apply. These runs were on Linux 6.18 with
podman, runc and CRIU 4.2.

**Fix.** The agent stores whether a departure is a dump's own. The end of a dump calls off no other.

**Test.** `tests/bugs/migration/backup_checkpoint_calls_off_departure.py`
