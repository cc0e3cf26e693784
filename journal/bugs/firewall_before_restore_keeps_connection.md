# A firewall may be all that guards a connection before its restore

A model found it, while curing [a lost reset behind a firewall](lost_reset_behind_firewall_hangs_reader.md). No release has this bug.

**Cause.** A namespace that awaits CRIU lacks the socket too. If only its stateful firewall drops the keepalives, the SYN that opens that firewall draws a reset.

**Fix.** The SYN is sent only from a namespace whose kernel has counted a reset of a connection. Without that rule the script fails.

**Test.** `tests/bugs/networks/firewall_before_restore_keeps_connection.py`
