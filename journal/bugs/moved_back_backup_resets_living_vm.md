# A backup that was moved back got a living VM's connections reset

**Found by.** A model, as an independent tester.

**How it showed.** The state folder was copied with `cp -a`, and a VM then got a new `--pid`. The agent was stopped, the copy was moved into
place with `mv`, and the agent was started. The VM's healthy connections got `ECONNRESET`.

**Cause.** A restored `fleet.pulse` was known only by its time of change, which renaming its folder leaves alone. So the agent believed that
it had watched the old process until then, and reset the sockets of all older programs.

**Fix.** A pulse is not believed either if its file was born after it was last written, as a copy that keeps its times is. The VM keeps its
connections, and has to be added again, as after any restore of old state. [Other copies](moved_back_plain_copy_resets_living_vm.md) still
pass for the original.

**Cost.** None.

**Test.** `tests/bugs/agent/moved_back_backup_resets_living_vm.py`
