# The host's firewall, having lost its table, dropped an answer that spilled

A model wrote this sibling of [the same fault in a VM's firewall](flushed_firewall_drops_the_answer.md) while it fixed that. It also flushes the table under a new worker, and counts the probes while the table stays.

**Test.** `tests/bugs/networks/hosts_flushed_firewall_drops_the_answer.py`
