# The supervisor killed a worker that waited for the lock on links

**Found by.** A model, in a run of the suite at a load of 90.

**How it showed.** In `leave_on_a_full_host_deafens_agent`, the worker was replaced while it took in or let go 400 VMs.

**Cause.** Discovery lists each VM's addresses on the main thread, which waits for [the kernel's lock on links](../the-lock-on-links.md). The supervisor killed a worker that was silent and asleep for 1.1 s.
That gained nothing, since no signal ends this wait. It only ended the other threads, which detect crashes and make hand-backs.

The failed run kept no log, so that this was its cause is not proved. We sampled the main thread in three runs of the test, which passed. Its long uninterruptible waits were for that lock,
and for a grace period as its table of descriptors grew. It also waited for the agent's own mutexes, but no two heartbeats were more than 0.52 s apart. Holding the lock does get the worker killed.

**Fix.** The supervisor reads where a silent worker waits, and counts neither of those two waits against it.

| Option | Why not |
|---|---|
| List only addresses, and no links | That takes the lock too before Linux 6.9, and other calls of the main thread need it as well |
| Spare each uninterruptible wait | A kill ends some waits for a stalled disk, and a successor then helps |

**What remains.** The main thread answers nobody while it waits. A kernel with no symbols does not say where a thread waits, so there the worker is still killed. After 10 s, systemd's watchdog restarts the service.

**Test.** `tests/bugs/agent/held_lock_on_links_kills_worker.py` holds the real lock, in the emulator. Nothing tests the wait for a grace period.
