# A command waits in vain during a downgrade to 0.2.0

A model found it while it wrote another test.

**How it showed.** `agent reload` failed after 5 s with `no agent answers`, although 0.2.0's worker had taken over.

**Cause.** The supervisor keeps the control socket for the next worker, and callers wait in its queue. 0.2.0 makes a new socket, and never
reads that queue.

**Fix.** None; this is open. The command can be repeated. The outgoing worker could remove the socket and turn its queue away when its
successor is of that release.

**Test.** `tests/bugs/operator/command_waits_in_vain_during_downgrade.py`
