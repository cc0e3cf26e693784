# A crash in the host's second subnet gives no error

A model found it in 0.4.0, as an independent tester.

**How it shows.** A container with the default tenant gets no error when its peer on another host crashes, if its own host has an address in the peer's subnet and the fleet uses another.

**Cause, as read.** Under the default tenant, an address in one of the host's other subnets counts as private to that host, so news of a death elsewhere does not apply to it.

**Fix.** It is open, and none has been tried yet.

**Test.** `tests/bugs/crashes/peer_in_hosts_second_subnet_gives_no_error.py`
