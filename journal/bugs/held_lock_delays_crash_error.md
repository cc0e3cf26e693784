# A held socket lock delays crash errors, within the promise

A model read it in the manual: before Linux 6.9, one held lock made all of a host's errors 1 s later.

**Cause.** On [the detour](../round-a-stalled-call.md), no socket says when it last heard its peer. So a VM's crash is applied only once a next owner has had 1 s to be announced.

**Finding.** It breaks no promise. Any kernel takes the detour in the VM that holds the lock, and there the error came 1.02 s after a VM's crash and 1.41 s
after a host's. Without the lock they took 0.20 s and 1.35 s. An older kernel only sends more VMs that way, which `fleet_held_locks` checks on Linux 6.1, without times.

**Test.** `tests/bugs/crashes/held_lock_delays_crash_error.py` holds both to 2 s.
