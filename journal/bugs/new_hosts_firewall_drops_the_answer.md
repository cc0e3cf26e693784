# A new host's firewall dropped an answer that spilled

**Found by.** A model, as an independent tester. It is what was left of [an earlier fix](probe_comes_from_the_server.md).

**How it showed.** Two VMs moved to a host with a stateful firewall, and their idle connection took rings there. A later answer that spilled over TCP was
dropped until the agent's next probe, up to 30 s later.

**Cause.** The firewall had seen no packet of the connection, and picks one up only from the end that dialled.

**Fix.** A dialler that takes a slot, and has sent nothing over TCP for 10 ms, asks the agent for a probe at once. A busy new connection asks for none.

Such probes made [a race with hand-backs](probe_interrupts_hand_back.md) likelier.

Sending its first request over TCP would need no agent, but idle connections are brought back to rings in order to avoid just that.

**Test.** `tests/bugs/networks/new_hosts_firewall_drops_the_answer.py`
