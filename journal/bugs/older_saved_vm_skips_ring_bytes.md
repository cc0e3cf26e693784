# An older saved VM skipped and repeated ring bytes

**Found by.** A model, as an independent tester of the operator's tools.

**How it showed.** A VM under QEMU was saved and restored, talked on rings, and was then restored from the same file again. It read line 221 in place of line 147, and its partner read line 150 in place of line 225.
On plain TCP such a connection delivers nothing more.

**Cause.** Ring bytes move no sequence number, so the file still fitted the partner's socket. [The same fault's fix for CRIU](bare_criu_backup_repeats_ring_bytes.md) knew a socket only by what CRIU leaves on it.

**Fix.** The host's agent gives each restore a number, by the departure that was saved. That stays with the VM through migrations. When the VM's agent hears a new one, it lists the VM's sockets (`src/agent/inside/saved_sockets.hpp`).
Each slot that one of those gets comes with the number, and the socket then moves on over TCP as a dumped one does. It does so once for each restore.
To refuse a file that has been restored before would not do, since a copy of it shows nothing.

**Cost.** After a restore, each older connection of that VM sends its peer's window over TCP, and at least 64 KiB, before its own bytes use a ring. `nearwire libvirt add` can ask for that again. Live migrations and new connections pay nothing.
`vms.migration` and libvirt's `test_moves.py` demanded that a trickle return to its ring after a restore, which is this bug. They now send larger messages while they wait for that.

**What remains.** By reading, nobody tells the agent of a snapshot with memory, which is unsupported. Nor does it list a connection whose handshake was still under way.

**Test.** `tests/bugs/migration/older_saved_vm_skips_ring_bytes.py`
