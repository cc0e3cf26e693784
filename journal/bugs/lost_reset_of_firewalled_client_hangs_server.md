# A client's firewall kept its lost reset from being drawn again

A model wrote this case while curing [the same bug for a server's firewall](lost_reset_behind_firewall_hangs_reader.md). It has the same cause and fix.

**Why it has a script.** A SYN from the partner's side would pass only a server's open port. This firewall has none, and also checks what goes out.

**Test.** `tests/bugs/networks/lost_reset_of_firewalled_client_hangs_server.py`, over IPv4 and IPv6.
