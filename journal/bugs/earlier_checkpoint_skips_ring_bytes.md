# A container that is restored from its last checkpoint but one keeps its connections, with a silent gap or repeat of what rings carried between the two

**Found by.** A model, as an independent tester of the operator's tools.

**Promise.** B1 and B2: no silent gap, and no byte twice.

**How it shows.** A backup with `--leave-running`, more traffic, a second checkpoint, and a restore of the backup. The reader gets `line 197 came
after line 100`, and later a clean end of file. With `sender` the partner, which was never restored, gets 95 lines twice. It needs no byte of that
connection on TCP between the two checkpoints: here it is quiet during each, its reader uses epoll, and a second, busy connection brings it back to
rings (`Reunion` in src/guest/socket/offers.cpp).

**Cause.** Ring bytes move no sequence number, so the older image fits the partner's socket. Nothing tells checkpoints of one incarnation apart:
src/runtime/moving.cpp (`Restore::enrol`) takes the saved incarnation from any of them, and src/control/checkpoint.cpp saves no ring counts.

**Runs.** The bug showed in each of the tester's runs. Control (the last checkpoint): whole. Plain runc: the stale socket delivers nothing more, so
there is no gap. These runs were on Linux 6.18 with podman, runc and CRIU 4.2. The trigger also showed it on Debian's kernel with Debian's CRIU, in
the emulator.

**Fix.** After a dump with `--leave-running`, and before the container returns to rings, `nearwire-runc` moves every sequence number in CRIU's images
by one random distance, which is further than any window reaches (`outdate_connections`). A restored socket then fits no peer outside the images, as
on TCP once the original has gone on. Connections with both ends in the images still fit. If the images cannot be changed, the checkpoint fails.

Two other cures were reasoned about, and not built. To put a byte on TCP after each checkpoint would stop a restored reader, but a restored sender
would only lose that byte and repeat the rest. To keep those connections on TCP for good would take rings from every container that is backed up.

**Cost.** A backup's connections to the outside do not resume even if they were idle, or if both partners were paused, backed up and restored
together. Plain TCP keeps those. They are silent until TCP gives an error.

A backup that is made with CRIU alone has [a fix of its own](bare_criu_backup_repeats_ring_bytes.md).

**Test.** `tests/bugs/migration/earlier_checkpoint_skips_ring_bytes.py`
