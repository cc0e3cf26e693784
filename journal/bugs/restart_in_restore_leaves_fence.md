# If the agent is away just as a restore ends, the restore's fence stays, so a peer that writes to a closed connection of that container gets no error

**Found by.** A model, as an independent tester of the operator's tools.

**Promise.** A1 and B6. docs/agent.md: a restart of the agent costs nothing.

**How it shows.** The agent gets SIGTERM during `podman container restore`, and the next starts after it. Over a minute later both of Nearwire's
nftables tables are still in the container. A new connection that the container has closed takes a write with no error for 20 s. The rule lapses after
15 minutes.

**Cause.** `Restore::set_fence` in src/runtime/moving.cpp asks once, and only a running agent. src/agent/daemon/checkpoints.cpp stores no fence, and
`Containers::catch_up` lifts none.

**Runs.** The bug showed in each of the tester's runs. Control (no restart): an error at once. Plain runc has no fence, and was not run. These runs
were on Linux 6.18 with podman, runc and CRIU 4.2. The trigger also showed it on Debian's kernel with Debian's CRIU, in the emulator.

**Fix.** The agent stores each fence until it has lifted it. It does so by itself once a container runs in that namespace and no runtime is at work there.

**Test.** `tests/bugs/migration/restart_in_restore_leaves_fence.py`
