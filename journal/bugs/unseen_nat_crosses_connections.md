# NAT that the agent cannot see crossed two connections

A model found it, as an independent tester of release 0.3.0. Behind a gateway's DNAT, one user's pool read the answers
meant for another's.

**Cause.** The direct client had exactly the addresses that the backend saw for the translated connection, and
addresses were taken for proof.

**Fix.** [Sequence numbers prove a pair](../proving-a-pair.md).

**Test.** `tests/bugs/networks/unseen_nat_crosses_connections.py` shows it.
