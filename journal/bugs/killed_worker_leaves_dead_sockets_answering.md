# A worker that died just after a crash left the dead VM's sockets answering

**Found by.** A model, as an independent tester.

**How it showed.** As in [the reload's case](reload_after_crash_leaves_sockets_answering.md), with the worker killed in place of the reload.
It takes a VM whose programs outlive its crash. Its partners got no error until those programs were killed.

**Cause.** Nothing recorded that the dead VM's sockets had yet to be reset.

**Fix.** The worker writes a note of that before it stores the death, and deletes it when the resets are done. The next worker takes up each note that it finds,
also after a reload that could not wait. It finds the namespace through any process in it, since the VM's own path may be gone.

A mistake here would reset a living VM's connections. So the namespace must have the same cookie, no VM may be registered in it, and the fleet must still have
each address as dead. Even then, only the sockets of processes that are older than the death are reset.

**What is left.** With `/run` full, the note cannot be written.

**Test.** `tests/bugs/crashes/killed_worker_leaves_dead_sockets_answering.py`. It used to race a command, and needed up to 30 tries. It now kills the worker as soon as the death is stored,
after a report and after a process's end, and checks that a next run keeps its connection.
