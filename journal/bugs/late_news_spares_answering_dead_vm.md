# A hung VM's partner never got its error after a worker's restart

A model found it, as an independent tester of release 0.3.0. The VM was reported crashed, its kernel went on answering,
and the partner's writes succeeded for ever.

**Cause.** Only the partner's worker knew which sockets were doomed, and its successor did not.

**Fix.** The crashed VM's own host resets the sockets that it holds. [A socket is reset only when its own connection
stays silent](../asking-before-a-reset.md).

**Test.** `tests/bugs/crashes/late_news_spares_answering_dead_vm.py` shows it.
