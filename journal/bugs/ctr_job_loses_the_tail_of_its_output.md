# A job under ctr lost the tail of its output

A model found it, as an independent tester of release 0.3.0. Its kernel was still delivering 2 MB to a slow reader,
which got a part and then ECONNRESET.

**Cause.** Sockets that existed at a death were reset after 1 s even if they answered.

**Fix.** [A socket is reset only when its own connection stays silent](../asking-before-a-reset.md).

**Test.** `tests/bugs/containers/ctr_job_loses_the_tail_of_its_output.py` shows it.
