# A command waits in vain during a downgrade to 0.2.0

A model found it while it wrote another test.

**How it showed.** `agent reload` failed after 5 s with `no agent answers`, although 0.2.0's worker had taken over.

**Cause.** The supervisor keeps the control socket for the next worker, and callers wait in its queue. 0.2.0 makes a new socket, and never
reads that queue.

**Fix.** Once such a worker is ready, the supervisor shuts its socket down and hangs up on the queue, whose callers then try again. The
outgoing worker cannot do that, since it cannot tell 0.2.0 from 0.3.0, which goes on with the same socket.

**Test.** `tests/bugs/upgrades/command_waits_in_vain_during_downgrade.py`

The script now makes the same steps with 0.4.0.
