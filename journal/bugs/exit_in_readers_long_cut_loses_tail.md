# An exit in a long cut of its reader loses the last bytes

A model found it, as what is left of [the same loss in a short cut](exit_in_readers_short_cut_loses_tail.md). It is open. The reader gets `ECONNRESET`, and never an end of file.

**Cause.** The reader's VM has a carrier, and the closed socket does not answer it for 1.1 s.

**Why it stays.** A VM that is killed and taken off its bridge also has a carrier and closed sockets with bytes, and never answers again. Both hosts see the same in the two cases,
and that VM's partner is owed an error within 2 s. The reader cannot test its own link on a third party, since it may be allowed to reach no other.

**Test.** `tests/bugs/fleet/exit_in_readers_long_cut_loses_tail.py` shows it, and is marked as open.
