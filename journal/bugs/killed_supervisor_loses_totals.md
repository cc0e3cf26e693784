# A killed supervisor loses the last seconds of the totals

A model found it, as an independent tester. Release 0.3.0 has it too.

**How it shows.** After `SIGKILL` to the supervisor, the totals lack up to 5 s of bytes. They [never fall below](totals_go_backwards.md) a figure that was shown. No connection is affected.

**Cause.** The totals are in a memfd that only the agent holds, and its copy is written every 5 s and at each report. A mailbox is marked as counted before that.

**Fix.** The store is in memory now, so the main thread writes each changed account to the copy as soon as the work that changed it returns. Only a kill in that moment loses a count.
The timer and the job that wrote the whole copy are gone.

**Test.** `tests/bugs/monitoring/killed_supervisor_loses_totals.py`
