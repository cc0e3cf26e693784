# An inherited ban on the counter killed a musl program

**Found by.** A model, as an independent tester of the front end's fixes.

**How it showed.** A dynamic musl program that was executed under `PR_SET_TSC` died before `main`.

**Cause.** The library's constructor read the time-stamp counter.

**Fix.** With no filter, it asks first. Under a filter that has been vouched for, it may not call `prctl` yet. So the clock now starts only as the
calls are redirected, after the trial of the filter has asked.

**Test.** `tests/bugs/sandboxes/inherited_ban_on_rdtsc_kills_musl_program.py`
