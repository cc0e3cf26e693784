# A twin's end on another host reset a neighbour's connection

A model found it, as an independent tester of an earlier fix.

**How it showed.** A container talked to an unregistered neighbour whose link was down, or whose connection had a TCP-MD5 key. A container
with the neighbour's address ended on another host, and the connection was reset.

**Cause.** [Any VM with the peer's address](containers_on_two_hosts_get_no_error.md) stood in for the peer.

**Fix.** None does for an address in one of the host's own subnets, other than that of `fleet.listen`. An engine's bridge is such a subnet,
and that is where addresses repeat. The tester's host had no address on its bridge. There a neighbour and a container on another host look
the same, so that case remains; the script gives the bridge an address.

The tester's own script has [a fix of its own](twin_elsewhere_resets_peer_outside_hosts_subnets.md).

**Test.** `tests/bugs/crashes/twin_elsewhere_resets_paused_neighbour.py`
