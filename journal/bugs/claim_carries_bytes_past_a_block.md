# A claim carried bytes past a firewall's rule

It is in no release.

**Found by.** A look at a wrong report. `ss` showed `shm` for a blocked connection, and [we had believed](../birth.md#making-it-safe) that its rings carried nothing.

**How it showed.** A rule had dropped all of a server's packets for as long as one liked, and its answer still reached the client. That lasted until the next probe had failed, about 0.7 s.

- A connection had lost its rings to the rule. The client's bytes still arrived, so both ends moved bytes over TCP, and both claimed before the first retransmission.
  The client's ring stayed shut behind its unacknowledged bytes, but the server had sent nothing, so its ring opened.
- A connection had been dialled before the rule, and never used. It joined its slot ahead of its first call, with no packet at all.

**Fix.** Whichever way the packets are lost, one end hears nothing. So an old socket claims no slot while it has bytes in flight and has heard nothing for 100 ms, and a probe takes twice as long to fail.
A dialler whose handshake is older than the last change of the network counts as old, so its first request uses TCP.

| Other option | Why not |
|---|---|
| Claim only after an acknowledgement since the socket left its slot | It misses a connection that had no slot when the rule came |
| Claim only with nothing in flight | A socket asks just after its write, so one that only writes would seldom claim |
| Refuse after any silence | A reader that is always 100 ms behind would never get rings |

**What is left.** Two ends that each read bytes from before the rule can still claim, and the dialler's probe then ends that. So can an unused connection under `NEARWIRE_EAGER`.

**Test.** `tests/bugs/networks/claim_carries_bytes_past_a_block.py`. In one run with tickets, 19 cases of `agent_network_changes` also passed, where two had failed on the report.
