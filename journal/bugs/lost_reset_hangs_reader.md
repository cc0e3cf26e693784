# A reset that was lost in a migration's blackout left a reader waiting for ever

A model found it, as an independent tester of release 0.3.0. The peer closed on unread bytes meanwhile, and the reader
had no keepalive. Plain TCP does the same.

**Cause.** A reset is sent once.

**First try.** For a while a VM that arrived had a keepalive sent on each connection, which drew the reset again. That
[reset sound connections](arrival_resets_server_behind_dnat.md), which is worse, and was taken out.

**Fix.** Half a second after an arrival, [the peers' agents are asked](../asking-the-peers-agent.md) about each silent connection. Only one
whose other end is gone gets a keepalive, which draws the reset again. A peer outside the fleet cannot be asked, and there it stays as on plain TCP.

**Test.** `tests/bugs/crashes/lost_reset_hangs_reader.py` shows it.
[Another script](lost_reset_behind_firewall_hangs_reader.md) has a firewall, and is open.
