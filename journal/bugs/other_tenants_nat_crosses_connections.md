# One tenant's NAT crossed another tenant's connections

A model found it, as an independent tester of release 0.3.0. Two tenants had the same addresses, and the host
translated those of one. The other's connections were crossed.

**Cause.** The host's conntrack entry for one tenant was applied to the other's offers, and addresses were taken for
proof.

**Fix.** [Sequence numbers prove a pair](../proving-a-pair.md).

**Test.** `tests/bugs/isolation/other_tenants_nat_crosses_connections.py` shows it.
