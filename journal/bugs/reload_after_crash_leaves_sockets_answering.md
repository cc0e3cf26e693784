# A reload just after a crash left the dead VM's sockets answering

**Found by.** A model, as an independent tester.

**How it showed.** A frozen VM with 4,000 connections was reported with `vm remove --crashed`, and `agent reload` followed at once. Its
kernel went on answering, so its partners never got an error, even after a second report.

**Cause.** The VM is removed at once, and its own thread resets its sockets afterwards. A worker that was ending did not wait for that
thread, and the next one knows nothing of the VM.

**Fix.** A worker that ends in order waits for those resets, for up to 1.5 s. [A worker that is
killed](killed_worker_leaves_dead_sockets_answering.md) leaves them to the next, as does one for which they take longer.

**Cost.** A reload or a stop just after a crash takes up to 1.5 s longer.

**Test.** `tests/bugs/crashes/reload_after_crash_leaves_sockets_answering.py`
