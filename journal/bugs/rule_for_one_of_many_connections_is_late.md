# A rule for one of many connections is late

It is open. A model found it while designing [the probes after a change](../rings-obey-the-network.md).

**Cause.** Beyond an allowance, one connection stands for all that go from the same VM to the same port of another. A rule that tells those apart is found only when its
connection's turn comes, or by the periodic probe.

**Why it stays.** Only a connection's own packet shows what the rules do with it, and 120,000 of those take over a second of CPU time. Reading the ports from the rule
would work for nftables' simplest matches and for conntrack's deletions, and not for sets, ranges, users or iptables' extensions.

**Test.** `tests/bugs/networks/rule_for_one_of_many_connections_is_late.py` shows it, and is marked as open.
