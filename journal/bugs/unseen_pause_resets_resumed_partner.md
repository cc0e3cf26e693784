# An agent that has missed a whole pause resets the resumed partner

A model found it, as what is left of [a fix](held_up_agent_resets_resumed_partner.md). It is open.

**How it shows.** An agent stands still from before a peer goes missing until just after the partner's pause. The peer lives, unannounced, and their connection is reset.

**Cause.** No look has found the link down, so the agent allows no time for ARP's retry.

**Why it stays.** The cure that was built, a wait after every first look at a link, made errors late and was undone. We only reasoned about a narrower one, for news that is older than the end of a long absence.
A new worker cannot tell how long that absence was unless some VM has a `--pid`.

**Test.** `tests/bugs/migration/unseen_pause_resets_resumed_partner.py` shows it.
