# The agent's probe could come from the server's end

**Found by.** Two models, as independent testers.

**How it showed.** A firewall lost its table, or had never seen the connection, while that was on rings. It then dropped an answer that spilled
over TCP, for good. Behind a published port, the probe itself drew a reset.

**Cause.** A firewall or a translation picks a connection up again only from the end that dialled. Probes came from side 0 of the channel,
whichever end that was. Each new worker also began their interval afresh.

**Fix.** The guest says in its tenancy which end dialled, and that end is probed. The rounds go by the machine's clock.

**What was left.** [A firewall that has never seen the connection](new_hosts_firewall_drops_the_answer.md), and
[one that has lost it](flushed_firewall_drops_the_answer.md), until the next probe.

**Test.** `tests/bugs/networks/probe_comes_from_the_server.py`.
