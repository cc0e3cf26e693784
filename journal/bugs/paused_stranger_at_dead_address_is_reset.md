# A machine outside Nearwire was reset in a pause, if it had a dead VM's address

A model found it, by reading.

**Cause.** For an hour after a death, whatever answered at the address was watched as if it were the dead VM's kernel, or a next
owner that no agent had been able to announce.

**Fix.** A dead VM's kernel takes no more bytes, and does not come back after a silence. A connection that shows either is left
alone, unless a host is silent, which may have had the next owner.

**Test.** `tests/bugs/crashes/paused_stranger_at_dead_address_is_reset.py` shows it.
