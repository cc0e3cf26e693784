# NAT on a host that is itself a VM crossed two connections

A model found it, as an independent tester of release 0.3.0. One user read another's answers, with no error, when a
translated and a direct connection had one source port.

**Cause.** The agent misread the host's translation, and took mirrored addresses for proof of one connection.

**Fix.** [Sequence numbers prove a pair](../proving-a-pair.md).

**Test.** `tests/bugs/networks/host_vm_nat_crosses_connections.py` shows it.
