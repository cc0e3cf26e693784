# A firewall keeps a lost reset from being drawn again

A model found it, by reading its own cure for [a lost reset](lost_reset_hangs_reader.md). It is open. Plain TCP does the same.

**Cause.** A keepalive draws no reset from a VM that drops what belongs to no connection.

**Why it stays.** For a while a socket was reset once the peer's agent had missed its other end for 1.1 s. That
[reset sound connections](query_resets_sandboxed_peer.md), since an agent cannot prove that it would see the other end. It is now done only where the
address has changed hands, or after a partition.

We looked at it again with the stronger evidence that [cured an unreported death](unreported_death_behind_firewalled_owner_hangs_reader.md). No evidence will do.
A program that CRIU has dumped inside a running VM has no socket, drops the connection's packets and answers pings, for as long as its restore takes.
Having seen the connection before the blackout does not tell the two apart either. [A script](query_spares_dumped_connection.md) holds that case.

The peer's agent could tell the two apart by seeing the reset leave. That needs a tap in every VM that talks to a departed one, and a new reply between agents. We only reasoned about it.

**Test.** `tests/bugs/networks/lost_reset_behind_firewall_hangs_reader.py` shows it, and is marked as open.
