# A firewall's helper missed ring bytes

**Found by.** A model tester of release 0.4.0.

**How it showed.** FTP behind a stateful firewall hung, since the helper never saw the replies that name each transfer's port. Under address translation, the helper lengthened a command, and ring bytes overtook others.

**Cause.** The agent paired connections that have a conntrack helper. [The work on socket maps](../socket-maps.md#the-rest-of-the-kind) had cured both of the tester's cases, for every kind of helper.
But the agent's lookup sees only conntrack's default zone. With `ct zone set`, a helper in the client's VM, the server's or the host was still missed.

**Fix.** For an offer on a port for which the kernel has a helper, the agent also searches the other zones. That walks the kernel's whole table, so it is done once for each such port in a batch of offers, and not at all in a namespace that tracks nothing.

A connection that takes its slot by a ticket is not looked up. So [the agent reads the rules](../birth.md#making-it-safe), and has every connection offered where one may assign a helper.

**What remains.** A helper is still missed if it is both in another zone and on an unusual port, or in a namespace that is neither a VM's nor the host's. So is one on an unusual port that tc or Open vSwitch assigns. List such ports in `tcp.ports`.

**Test.** `tests/bugs/networks/firewalls_helper_misses_ring_bytes.py`
