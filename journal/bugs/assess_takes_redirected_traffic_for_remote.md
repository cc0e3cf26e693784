# `assess` took redirected traffic for remote

A model found it, as an independent tester. Release 0.3.0 has it too.

**How it showed.** With a sidecar's inbound redirect in the server's VM, `assess` said that half of the traffic leaves the host. All of it then used rings.

**Cause.** It looked for the client's peer among the sockets' own addresses, and the server's socket has another port than the one that was dialled.

**Fix.** Each end is also found by its addresses as its VM's firewall shows them.

**Test.** `tests/bugs/monitoring/assess_takes_redirected_traffic_for_remote.py`
