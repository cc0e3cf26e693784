# An agent that has missed a whole pause resets the resumed partner

A model found it, as what is left of [a fix](held_up_agent_resets_resumed_partner.md). It is fixed.

**How it shows.** An agent stands still from before a peer goes missing until just after the partner's pause. The peer lives, unannounced, and their connection is reset.

**Cause.** No look has found the link down, so the agent allows no time for ARP's retry.

**Fix.** After an absence of 2 s or more, each VM of the host gets the 1.3 s that one gets whose link has just come back. The errors of such an absence are late already, and still come within 2 s of its end.
A new worker knows its absence from the last time that a `--pid` was watched. With no such VM it takes the absence for a long one. A wait after every first look at a link had made errors late, and was undone.

An absence of under 2 s cannot be given the wait without making errors late. It can still hide a shorter pause.

**Test.** `tests/bugs/migration/unseen_pause_resets_resumed_partner.py`
