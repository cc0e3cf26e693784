# A dumped connection looks like one whose reset was lost

A model found it, while trying to cure [a lost reset behind a firewall](lost_reset_behind_firewall_hangs_reader.md). No release has this bug: that cure would have brought it.

**Test.** `tests/bugs/migration/query_spares_dumped_connection.py` closes a socket in repair mode behind a firewall rule, as CRIU does, and migrates its partner.
The partner's read must go on waiting.
