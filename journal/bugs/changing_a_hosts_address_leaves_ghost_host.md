# Moving `fleet.listen` to another address leaves a ghost host

This bug is open. A model that was testing the system found it.

**How it showed.** Three hosts moved `fleet.listen` to their second addresses, by a reload each. Every agent then knew six hosts, and `doctor` said
that six of six answered. When uploads filled the queue in front of one host, it judged a living host and reset an idle connection. If a host's old
address is deleted instead, `doctor` fails on every host, since it cannot reach one that does not exist.

**Promise.** Connections survive a full queue, and `doctor` tells whether the fleet's hosts answer.

**Cause.** A host is known by its endpoint. The old endpoint is retired after a change of port, but not after a change of address. A host's pings to
its own ghost are answered at once, which hides the queue from it, as in [the earlier bug](joining_a_fleet_leaves_ghost_host.md).

**A possible cure.** Retire an endpoint when the same boot is heard at another, and never count an address of one's own as another host.

**Why it is open.** That cure is not small. A datagram's header names its sender only by endpoint. The boot travels in the records of VMs, so a host
with no VM never gives it, and hosts that share a kernel must not be taken for one. Rosters carry bare endpoints, so any agent that has not yet retired
the old one, or is of an earlier release, would bring it back. A wrong retirement would leave a living host unwatched. No cure has been tried.

**Test.** `tests/bugs/operator/changing_a_hosts_address_leaves_ghost_host.py`, which is expected to fail.
