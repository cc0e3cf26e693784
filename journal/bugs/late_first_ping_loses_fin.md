# A late first answer turned a last FIN into a reset

**Found by.** One failure of [an older script](exit_in_other_long_cuts_loses_tail.md) in a whole run. Its reader got all 2 MB and then `ECONNRESET`, 0.2 s after the server's exit.

**Cause.** It is the other half of [a bug with unsent bytes](late_first_ping_beside_held_links_loses_tail.md), whose fix pinged a dead VM again only if it had bytes left. With only a FIN left, one late answer still made its host say that nothing would come.
We infer that from the time of the reset. Dropping the first three pings gives the same reset every time.

**Fix.** The host pings again whenever the dead VM has a closed socket and a running link.

**Test.** `tests/bugs/crashes/late_first_ping_loses_fin.py`

A reviewer asked for a limit in time on those five pings, since each may wait for the lock on links before Linux 6.9. We kept the count: a busy host would pass such a limit with no ping sent, and lose a tail to spare a late error.
