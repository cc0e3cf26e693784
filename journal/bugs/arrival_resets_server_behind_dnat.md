# A migration reset an idle connection to a server behind DNAT

A model found it, as an independent tester of the changes since release 0.3.0, which did not have it.
The client's next request would have been translated by the new host, but the agent spoke first.

**Cause.** An arrival sent a keepalive on every connection. The new host had no translation for it yet, so the client saw a
stranger and answered with a reset.

**Fix.** An arrival no longer asks, since no agent can see every translation on the way. [The hang that this opened again](lost_reset_hangs_reader.md)
was cured another way.

**Test.** `tests/bugs/migration/arrival_resets_server_behind_dnat.py` shows it.
