# A late first answer beside a held lock on links lost a reader's tail

**Found by.** One failure of [an older script](exit_beside_held_links_loses_tail.md) in a whole run. It then passed 96 times.

**How it showed.** A server's VM exited on 2 MB while its reader was cut off. The reader got 115,840 bytes and `ECONNRESET`.

**Cause.** The dead VM's host pinged it once, and then waited for the lock on links for longer than partners wait. We infer that the first answer came just after the ping had returned, as it can on a busy core.
Dropping the first three pings gives the same count of bytes every time.

**Fix.** While the VM has bytes to deliver, the host pings it up to five more times in 0.1 s before it looks at any link. A VM that has just lost its carrier and left bytes may so be reported 0.1 s later.

**Test.** `tests/bugs/crashes/late_first_ping_beside_held_links_loses_tail.py`
