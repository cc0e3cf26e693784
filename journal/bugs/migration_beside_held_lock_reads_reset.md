# A writer that migrates with no proof can read a clean close as a reset

This was fixed by [the recall](../recall.md), and the rest of this entry is older. The writer's bytes go over TCP as it departs, which needs nothing of the reader's socket.

**Found by.** A model, which read it in the code.

**How it shows.** A writer migrates on unread ring bytes while the agent cannot use the reader's socket for a second, as during a send from a slow page. The
reader then reads everything, and closes without a new byte. The writer reads `ECONNRESET`.

**Cause.** The reader's FIN is the same as if it had died on those bytes, and the parted memory says no more.

**Why it stays.** [The last byte](../the-last-byte.md) cannot be taken once the memory may be parted. A departure that waited for the reader would let one VM
keep another from leaving. No byte is lost.

**Test.** `tests/bugs/migration/migration_beside_held_lock_reads_reset.py`.
