# A pod that outlives its pause process

A model read that its containers might be reset as they drain, or their later end go unreported.

**How it showed.** It did not. The connection was kept while the pod answered, and failed 1.4 s after its link went.

**Cause.** The runtime reports the pause process's end as the pod's. Since [a death only chooses whom to ask](../asking-before-a-reset.md),
that resets nothing that answers, and the asking goes on.

**Fix.** None was needed.

**Test.** `tests/bugs/crashes/pod_that_outlives_its_pause_process.py`
