# A firewall keeps a lost reset from being drawn again

A model found it, by reading its own cure for [a lost reset](lost_reset_hangs_reader.md). Plain TCP does the same.

**Cause.** A keepalive draws no reset from a VM that drops what belongs to no connection.

**Earlier tries.** For a while a socket was reset once the peer's agent had missed its other end for 1.1 s. That
[reset sound connections](query_resets_sandboxed_peer.md), since an agent cannot prove that it would see the other end. It is now done only where the
address has changed hands, or after a partition.

We looked at it again with the stronger evidence that [cured an unreported death](unreported_death_behind_firewalled_owner_hangs_reader.md). No miss will do.
A program that CRIU has dumped inside a running VM has no socket, drops the connection's packets and answers pings, for as long as its restore takes.
Having seen the connection before the blackout does not tell the two apart either. [A script](query_spares_dumped_connection.md) holds that case.

**Fix.** The two firewalls differ. CRIU's drops all of the connection's packets, and a stateful one only those that it has no entry for. So once an end has been missed for 2 s,
the peer's agent sends a SYN in that end's name, which makes an entry. The partner's socket only acknowledges the SYN, and that or the next keepalive draws the peer's own reset.
No agent decides anything, and the agents' protocol is unchanged. A VM that has never had a connection reset [sends none](firewall_before_restore_keeps_connection.md).

**What remains.** The SYN does nothing for a firewall that drops it on the way out, or that keeps no state. We only reasoned about those.

**Test.** `tests/bugs/networks/lost_reset_behind_firewall_hangs_reader.py`, and [another script](lost_reset_of_firewalled_client_hangs_server.md) for a client's firewall.
