# An agent with an IPv6 `fleet.listen` did not start

A model found it, while checking that an agent starts before its address is there.

**Cause.** The agent set `IP_FREEBIND` on its socket for pings, and a raw IPv6 socket refuses the options of IPv4.

**Fix.** It sets `IPV6_FREEBIND` there.

**Test.** `tests/bugs/networks/fleet_over_ipv6_does_not_start.py` shows it. Its addresses come up after the agents, and a host then crashes.
