# An unrelated reset let the agent's SYN reset a dumped connection

**Found by.** A tester, a model, in a cure for [a lost reset behind a firewall](lost_reset_behind_firewall_hangs_reader.md). No release has this bug.

**How it showed.** A connection awaited its restore behind a stateful firewall, and was reset 2.8 s after its partner migrated.

**Cause.** The cure spared [such a namespace](firewall_before_restore_keeps_connection.md) only while its kernel had counted no reset at all. One over loopback was enough.

**Fix.** The cure was undone.

**Test.** `tests/bugs/networks/earlier_reset_lets_syn_reset_dumped_connection.py`
