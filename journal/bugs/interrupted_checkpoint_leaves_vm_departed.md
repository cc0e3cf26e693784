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

**Not fixed.** No fix has been tried yet.

**Test.** `tests/bugs/migration/interrupted_checkpoint_leaves_vm_departed.py`
