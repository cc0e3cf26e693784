# After Ctrl-C on `podman container checkpoint`, the container runs on as departed: no rings, and no error when its peer crashes

**Found by.** A model, as an independent tester of the operator's tools.

**Promise.** docs/migration.md: after a failed checkpoint "the container runs on, and returns to rings". B3, B4.

**How it shows.** SIGINT reaches podman's process group once `nearwire.json` is written. The container goes on reading, `vm list` says `departed`, and
after the sender's crash it has no error in 20 s. A SIGINT a little earlier, just after the departure, costs only the rings.

**Cause.** src/runtime/moving.cpp (`checkpoint`) catches no signal, and only it calls `arrive`. The agent does not watch the caller. `is_being_dumped`
stays set, so `CrashMonitor::rule` (src/agent/fleet/monitor.cpp) gives no ruling. By reading: an engine's timeout, or an agent that is away at that
one `arrive`, does the same.

**Runs.** The bug showed in each of the tester's runs. Control: rings, and ECONNRESET. Plain TCP has no rings or crash errors to compare. These runs
were on Linux 6.18 with podman, runc and CRIU 4.2. The trigger also showed it on Debian's kernel with Debian's CRIU, in the emulator.

**Fix.** The runtime holds a lock that runc and CRIU inherit. The agent stores that the departure is for a dump, and calls it off once the lock is free, even if the runtime was killed or the agent was away. The images of an interrupted `--leave-running` checkpoint have their connections outdated at the restore.

**Test.** `tests/bugs/migration/interrupted_checkpoint_leaves_vm_departed.py`
