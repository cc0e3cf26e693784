# A twin's end on another host resets a peer outside the host's subnets

A model found it, as an independent tester of an earlier fix. Release 0.3.0 did not have it.

**How it showed.** A container with the default tenant talked to an unregistered peer whose link was down. A VM with that peer's address
ended on another host, and the connection was reset.

**Cause.** [Any VM with the peer's address](containers_on_two_hosts_get_no_error.md) stands in for the peer, unless the address is in [one
of the host's own subnets](twin_elsewhere_resets_paused_neighbour.md).

**Fix.** None; this is open. At the death, such a peer and the dead VM look the same. A cure would prove each connection's other end by its
sequence numbers while both live. It takes one address in two places and over a second of silence at that very moment, whereas without the
stand-in no such container ever got its error.

**Test.** `tests/bugs/fleet/twin_elsewhere_resets_peer_outside_hosts_subnets.py`
