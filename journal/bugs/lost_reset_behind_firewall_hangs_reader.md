# A firewall kept a lost reset from being drawn again

A model found it, by reading its own cure for [a lost reset](lost_reset_hangs_reader.md) before it was built.

**Cause.** A keepalive draws no reset from a VM that drops what belongs to no connection.

**Fix.** A socket is reset once [the peer's agent](../asking-the-peers-agent.md) has missed its other end for 1.1 s, and it has
heard nothing meanwhile. An end with a translated port or address is known by its sequence numbers.

**Test.** `tests/bugs/fleet/lost_reset_behind_firewall_hangs_reader.py` shows it.
