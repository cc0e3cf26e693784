# A crash in the host's second subnet gave no error

**Found by.** A model tester.

**How it showed.** A container with the default tenant got no error when its peer on another host crashed. Its own host had an address in the peer's subnet, and the fleet used another.

**Cause.** Such a subnet counted as private to the host, to [spare a paused neighbour](twin_elsewhere_resets_paused_neighbour.md).

**Fix.** A death counts there for each connection that the dead VM's host names by its sequence numbers. No neighbour's can be among those. [A whole host's death](dead_host_in_second_subnet_gives_no_error.md) is still missed.

**Test.** `tests/bugs/crashes/peer_in_hosts_second_subnet_gives_no_error.py`
