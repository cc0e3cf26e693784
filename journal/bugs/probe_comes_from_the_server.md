# The agent's probe could come from the server's end

**Found by.** Two models, as independent testers.

**How it showed.** A firewall lost its table, or had never seen the connection, while that was on rings. It then dropped an answer that spilled
over TCP, for good. Behind a published port, the probe itself drew a reset.

**Cause.** A firewall or a translation picks a connection up again only from the end that dialled. Probes came from side 0 of the channel,
whichever end that was. Each new worker also began their interval afresh.

**Fix.** The guest says in its tenancy which end dialled, and that end is probed. The rounds go by the machine's clock.

**What is left.** Until the next probe, such a firewall still drops what the server sends over TCP, and a lost translation draws a reset for it. On
plain TCP the client's request would have come first.

**Test.** `tests/bugs/record/probe_comes_from_the_server.py`.
