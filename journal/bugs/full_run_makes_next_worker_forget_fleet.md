# On a full /run, the next worker forgets the fleet

**Found by.** A model, while [checking the changed tests](../changed-tests-0.5.0.md). A test of this had kept passing, because it blocked files that had moved.

**How it showed.** `/run` was full when another host announced its VMs. That host crashed, and the worker was killed. A partner's read was still blocked after 6 s.
It gets `ECONNRESET` after 1.4 s if `/run` has room, and on 0.4.0 even if it has none.

**Cause.** The fleet's log reserved no room, and the supervisor no longer has a copy. A crashed host cannot tell the next worker again.

**Fix.** The log reserves room to grow until its next rewriting: its own size and 64 KiB more. If `/run` stays full for longer than that, later records are still not stored.

**Test.** `tests/bugs/crashes/full_run_makes_next_worker_forget_fleet.py`
