# A hand-wired container's checkpoint reset its partner

**Found by.** A tester, a model.

**How it showed.** The operator wired a container, and added it with `--pid`. Its partners were reset at its checkpoint.

**Cause.** The runtime took a VM with no enrolment for one that stays, and made it arrive again. Its process had ended, so that was a crash.

**Fix.** If the VM's process is the container's, its partners wait for the restore, and the VM is removed after the dump.

**Test.** `tests/bugs/containers/checkpoint_of_hand_wired_container_resets_partner.py`
