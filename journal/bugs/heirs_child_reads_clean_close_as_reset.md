# An heir's child read a clean close as a reset

**Found by.** One run of `chaos.hands`. Release 0.5.0 does not have it.

**How it showed.** A parent exited on unread ring bytes, and its child read them. After both ends had sent their FINs, a child of that child waited a second and got `ECONNRESET`.

**Cause.** The mark of unread ring bytes outlives the holder that had the ring. On a closed socket the newcomer took it to mean that a relative still had a failed connection's last bytes, and gave up on those with an error.

**Fix.** It waits for such bytes only if no FIN has come, since no FIN passes a ring's bytes.

**Test.** `tests/bugs/fork_and_exec/heirs_child_reads_clean_close_as_reset.py`
