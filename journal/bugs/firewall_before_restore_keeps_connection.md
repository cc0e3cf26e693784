# A firewall may be all that guards a connection before its restore

A model found it, while trying to cure [a lost reset behind a firewall](lost_reset_behind_firewall_hangs_reader.md). No release has this bug: that cure would have brought it.

**Cause.** A namespace that awaits CRIU lacks the socket too. If only its stateful firewall drops the keepalives, a SYN that opens that firewall draws a reset.

**Test.** `tests/bugs/networks/firewall_before_restore_keeps_connection.py` fails if every missing end sends that SYN.
