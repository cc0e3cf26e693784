# A helper that Open vSwitch assigns misses ring bytes

This bug is open. Release 0.5.0 has it only outside conntrack's default zone.

**How it shows.** A datapath of Open vSwitch gives FTP's helper to a connection on port 2121. It goes on rings, so the helper reads none of its commands. On port 21 it stays on TCP.
tc's action `ct` can assign helpers too from Linux 6.2 on, which neither of the tests' kernels can show.

**Cause.** Nothing looks a claimed connection up in conntrack. The agent [has connections offered](../birth.md#making-it-safe) on the helpers' usual ports, and wherever nftables or iptables may assign one.

**Attempt.** We subscribed to conntrack's events for new entries, with a socket filter that keeps those with a helper. In a trial with an nftables rule in zone 7, it gave one event for the one such connection among six.
But the kernel then builds a message for every tracked connection on the machine. A loop of connects and closes took 50.6 µs for each against 47.3, as medians of 30 turns on a busy machine.
The event also follows the handshake, so two processes that have a channel would have used it by then, and a new worker would hear nothing of older connections. That is a cost for every host with conntrack and no cure, so it is not in the product.

| Other option | Why not |
|---|---|
| Read the datapath's flows | Open vSwitch installs one at a connection's first packet, drops it when idle, and sends no event |
| Offer everything where there is a datapath | Every host with OVN would lose its claims, and an offer searches other zones only on the usual ports |
| Read tc's actions, as nftables' objects are read | It should work for the default zone, but no test here could run it |

**The way round.** Put the port in `tcp.ports`.

**Test.** `tests/bugs/networks/switchs_helper_misses_ring_bytes.py`
