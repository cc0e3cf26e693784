# Changing the fleet's port left ghost hosts

A model found it, as an independent tester of release 0.3.0. The port was changed host by host. Every old endpoint
stayed in the fleet, and a host's pings to its own hid a queue, so that healthy connections were reset.

**Cause.** A host is forgotten only when it is silent, and its kernel answers pings for any port.

**Fix.** An address stands for one host. A datagram from it ends its other ports, and a roster adds no second port of a
known address, or of the host's own.

**Test.** `tests/bugs/agent/changing_the_fleets_port_leaves_ghost_hosts.py` shows it.
