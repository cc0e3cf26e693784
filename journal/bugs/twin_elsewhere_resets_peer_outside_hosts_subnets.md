# A twin's end on another host resets a peer outside the host's subnets

A model found it, as an independent tester of an earlier fix. Release 0.3.0 did not have it.

**How it showed.** A container with the default tenant talked to an unregistered peer whose link was down. A VM with that peer's address
ended on another host, and the connection was reset.

**Cause.** [Any VM with the peer's address](containers_on_two_hosts_get_no_error.md) stands in for the peer, unless the address is in [one
of the host's own subnets](twin_elsewhere_resets_paused_neighbour.md).

**Fix.** A death now counts only for the connections that the dead VM had. Its agent notes the sequence numbers at which each began, and the
partner's agent asks it about each socket to that address. No packet goes on any other connection.

Proving each connection's other end while both live would also cover [a silent host](twins_silent_host_resets_paused_outsider.md). It was not built,
since it needs a listing of every container's sockets each second, and would still miss the younger ones.

**Cost.** Where the host [cannot tell](nested_containers_crash_gives_default_tenant_no_error.md), the address still decides. So it does if the host
[does not reply](host_that_stops_after_a_death_hangs_default_tenant.md). Each container's end takes one listing of its sockets, and one query for each connection to its host's address.

**Test.** `tests/bugs/crashes/twin_elsewhere_resets_peer_outside_hosts_subnets.py`
