# The witness cut the last bytes of a VM that its host cannot ping

A model found it by reading [the witness](../the-witness.md), before any release had that. Release 0.5.0 passes the script.

**How it showed.** A server on a macvlan link exited cleanly, with bytes left for a reader outside Nearwire that had stalled. The reader got `ECONNRESET` in place of the rest.

**Cause.** The witness took a VM that got no packet for 1.1 s to be off the network, and counted on its host's pings to give a living one some. But a macvlan link hears nothing
from its own host. A stalled reader sends nothing either, once the probes of its closed window have backed off. A partner under Nearwire was safe, since its agent sends keepalives.

**Fix.** While its pings fail, the host also sends keepalives from inside the VM, on eight closed sockets at a time. Any partner's answer ends the doubt.

**Afterwards.** That left [a partner that is cut off](witness_cuts_tail_in_outsiders_cut.md). Its cure would have kept these bytes too. The keepalives stay, since a reset that the partner ignores may still close a firewall's entry, and one in place of a FIN is a wrong error.

**Test.** `tests/bugs/crashes/witness_cuts_tail_of_vm_it_cannot_ping.py`
