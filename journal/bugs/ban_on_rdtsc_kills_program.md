# A ban on the time-stamp counter killed the program

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** After `prctl(PR_SET_TSC, PR_TSC_SIGSEGV)`, the next socket call died of `SIGSEGV`.

**Cause.** The guest reads that counter in most calls.

**Fix.** The guest stands aside, and does not begin under such a ban. Our first fix did so for every such call, which took the test of instruction
counts off rings: its tracer traps the counter in order to supply its own. So the guest makes the call, and tries the counter.

**Test.** `tests/bugs/sandboxes/ban_on_rdtsc_kills_program.py`
