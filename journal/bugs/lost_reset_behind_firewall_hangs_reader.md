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

**Built and undone.** CRIU's lock drops all of a connection's packets, and a stateful firewall only those that it has no entry for. So once an end had been missed for 2 s,
the peer's agent sent a SYN in that end's name, which made an entry. The next keepalive then drew the peer's own reset. The script passed 26 runs of 26, and so did one with a client's firewall, over IPv4 and IPv6.
But a stateful firewall may be all that guards a connection before its restore, and [that one was reset](earlier_reset_lets_syn_reset_dumped_connection.md). A false reset is worse than a hang that plain TCP has too.
[The patch](../alternatives/remaining-faults/README.md) is kept.

**Left to try.** Send the SYN only for a socket that has heard its peer since that VM came to its present namespace. The query would have to say so.

**Test.** `tests/bugs/networks/lost_reset_behind_firewall_hangs_reader.py` shows it, and is marked as open.
On busy cores its control failed in 1 run of 20, and in 1 of 400 with commit `1e9fc9a4`. In the latter the bridge had not learnt of the client's move, so the control's reset was lost too. The client now makes a connection first.
