# The agent's keepalive took the wrong route, and reset a sound connection

A model found it, as an independent tester of the changes since release 0.3.0, which did not have it.
A VM with two links routed by source address, and lost an idle connection at `vm arrive`.

**Cause.** The kernel routes a raw packet without reading its header. The keepalive left by the default route and was
masqueraded, so the peer answered with a reset.

**Fix.** An arrival no longer asks. The questions that remain are routed by the socket's source address, device, mark and
user. [Other routes](question_ignores_ports_and_cgroups.md) were dealt with later.

**Test.** `tests/bugs/networks/question_takes_wrong_route_and_resets.py` shows it.
`tests/bugs/networks/question_ignores_routing_rules.py` shows it for a peer in doubt, with each kind of rule and both IP versions.
