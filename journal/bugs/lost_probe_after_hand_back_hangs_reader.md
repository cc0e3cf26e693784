# One lost packet after a hand-back hung a half-closed reader

**Found by.** CI, in which [the script for a swallowed reset](hand_back_swallows_reset_and_reader_hangs.md) failed once: one connection of 200
stayed in FIN-WAIT-2 with no peer.

**What we know.** That failure did not recur in 40,000 connections, with 40 copies of the script on 12 busy cores. So its cause is not proved.
By reading, no order of the peer's close, the guard's lifting and the probe loses the reset, since Linux unhashes a socket before it
sends one. That leaves a lost probe or a lost answer. The hand-back asked once, and a socket in that state has no timer of its own.
Dropping the answer gives just the same symptom, on 0.4.0 too.

**Fix.** The agent asks again three times, 600 ms apart, until the socket has had any segment (`src/agent/repair/probe.cpp`). A peer on the same
host answers before the first `send` returns, so as a rule nothing is queued. The older script now prints both VMs' counters when it fails.

| Option | Why not |
|---|---|
| Repeat the probe without looking | Its numbers go stale, and a strict firewall then draws a reset. So does an answer that meets a socket which a checkpoint has removed |
| Hold the socket meanwhile | The program's `close` would come late |
| Hold the namespace meanwhile | The VM's next run may want its link's name at once |

[A later fix](long_outage_after_hand_back_hangs_reader.md) makes the agent and its successors ask until they are answered.

**A wrong start.** The script first passed on 0.4.0. A capture showed another keepalive from the agent, soon after its start.

**Test.** Its script [went with the hand-back](../recall-tests-of-hands.md).
