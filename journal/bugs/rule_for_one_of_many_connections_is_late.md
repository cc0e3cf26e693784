# A rule for one of many connections was late

**Found by.** A model, while it designed [the probes after a change](../rings-obey-the-network.md).

**How it showed.** Among 9,000 connections to one port, a rule that named one client's port took up to 38 s to block that connection.

**Cause.** Beyond an allowance, one connection's probe stood for all that went from the same VM to the same port of another. Only a connection's own packet shows what the rules do
with it, and 120,000 probes take over a second of CPU time.

**Fix.** Each connection's [next write is that packet](../a-write-proves-the-network.md).

**Test.** `tests/bugs/networks/rule_for_one_of_many_connections_is_late.py`
