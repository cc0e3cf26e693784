# Moving `fleet.listen` to another address left a ghost host

A model that was testing the system found it.

**How it showed.** Three hosts moved `fleet.listen` to their second addresses, by a reload each. Every agent then knew six hosts, and `doctor` said
that six of six answered. When uploads filled the queue in front of one host, it judged a living host and reset an idle connection. If a host's old
address was deleted instead, `doctor` failed on every host.

**Cause.** A host is known by its endpoint. The old endpoint was retired after a change of port, but not after a change of address. A host's pings to
its own ghost are answered at once, which hid the queue from it, as in [the earlier bug](joining_a_fleet_leaves_ghost_host.md).

**Fix.** An answer from an address of the agent's own kernel no longer counts as a sign that the network works. (We first refused such hosts altogether, which parted two agents that share a kernel.) And a host that finds its boot stored under another address writes a record for that address, of a tenant
that no VM has. The directory spreads and stores it like any other. Whoever gets it forgets that host, unless an agent has spoken from there since, and no roster or `fleet.peers` brings it back.
An agent that later takes the address speaks for itself, and overrules the record. Release 0.4.0 takes the record for a removed VM's, and keeps its ghost.

**Test.** `tests/bugs/agent/changing_a_hosts_address_leaves_ghost_host.py`
