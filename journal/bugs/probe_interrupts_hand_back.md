# A probe that was held up broke a hand-back

**Found by.** A model read it in the code, as it [added probes](new_hosts_firewall_drops_the_answer.md). Another showed it.

**How it showed.** A socket was passed on unread ring bytes while the agent's thread was about to probe it. The next holder read `ECONNABORTED`.

**Cause.** A probe is sent by leaving repair mode, which the hand-back needs. The guest waits only 10 ms for a probe to end.

**Fix.** Probes and hand-backs of one socket exclude each other.

**Test.** `tests/bugs/hand_back/probe_interrupts_hand_back.py`. With the fix taken out it failed 3 times in 3.
