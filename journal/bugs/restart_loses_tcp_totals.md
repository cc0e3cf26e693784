# A restart lost TCP totals

A model found it, as an independent tester of [the fix for reloads](reload_loses_tcp_totals.md).

**How it showed.** After a stop and a start, what a VM sent in up to 10 s was in none of LOCAL TCP, REMOTE and UNSEEN.

**Cause.** A new supervisor has no earlier counts, and each VM waited for its turn before it got a baseline.

**Fix.** The namespace's counts are read at once. Listing its connections still waits, since that is what costs, so those bytes are UNSEEN, as
after a reload. The manual now says so.

**Test.** `tests/bugs/monitoring/restart_loses_tcp_totals.py`
