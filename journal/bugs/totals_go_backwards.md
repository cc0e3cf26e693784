# The totals went backwards

A model saw it once, as an independent tester.

**How it showed.** After the supervisor was killed, `status` showed up to 5 s of bytes fewer than before.

**Cause.** The copy in the state folder was written every 5 s.

**Fix.** Each report has it written too. A count of over 2^48 from one mailbox is now dropped, since garbage there could make the host's
totals wrap. A guest can still claim a plausible number, which the trust model says.

**Test.** `tests/bugs/monitoring/totals_go_backwards.py`
