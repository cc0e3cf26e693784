# A dead host in the second subnet gives no error

**Found by.** A model, by reading its own fix.

**How it showed.** It is what remains of [a wider bug](peer_in_hosts_second_subnet_gives_no_error.md), when the peer's whole host dies.

**Cause.** A silent host names no connections. To ask all those to its VMs' addresses would reset those to a paused neighbour on the containers' bridge.

**Fix.** It is open. We let every subnet on the link of `fleet.listen` count as shared with other hosts, and the script got its error after 1.36 s.
But a paused neighbour on that link then lost its connection when a host died that had a VM with the same address. We showed that with `scenarios/ended_twin.py` and a host's crash, and took the change out.

**Test.** `tests/bugs/crashes/dead_host_in_second_subnet_gives_no_error.py`
