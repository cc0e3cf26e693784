# A plain departure overrode the time given for a restore

**Found by.** A tester, a model, with CRIU itself.

**How it showed.** After `vm depart`, a later `vm depart --images --within 20` had no effect, and the partners waited for 15 minutes. A longer time would have been cut to that.

**Cause.** The first departure starts a watch for CRIU, which set the usual time when it saw the tracer.

**Fix.** The watch leaves a VM alone whose restore is already awaited.

**Test.** `tests/bugs/migration/plain_depart_overrides_within.py`
