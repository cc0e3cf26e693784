# A reset that was lost in a pause left a reader waiting for ever

**Found by.** A model, in a soak of release 0.5.0 in which three calls hung. Plain TCP does the same.

**Cause.** A reset is sent once, and a closed socket gives its last bytes up after a while. [Lost resets were looked for](lost_reset_hangs_reader.md) after a migration or an agent's start. Nobody tells the agent of a pause.

**Fix.** The agent subscribes to each VM's links. Half a second after one gets its carrier back, it makes the same look as after an arrival. A pause that leaves the link up, such as a frozen container's, loses no packet.

**Rejected.** To ask about every silent connection now and then would cover any loss. But an idle host would then list each VM's sockets for ever, and send a query for each idle connection. We only reasoned about that.

**What remains.** By reading, the look does not help if the peer's closed socket has sent its last retransmission and has yet to give up, or if the paused VM's own kernel gives a connection up.
Nor does it get past [a firewall](lost_reset_behind_firewall_hangs_reader.md), whose bug has another root: there the look is made, and draws no reset.

**Test.** `tests/bugs/crashes/reset_lost_in_pause_hangs_reader.py`
