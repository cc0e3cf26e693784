# A migration during a parent's death reset its child's connection

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A server forked and was killed, and the client's VM migrated while it was dying. The client's next `system()` stalled for
5 s and reset the connection that the child had taken over.

**Cause.** The agent could not borrow the socket from the dying process, so the client never learnt that its bytes were safe.

**Fix.** A fork ends the process's rings and saves their unread bytes first, and no child maps a channel. See [the
design](../changing-hands.md). The parent has then told the writer that its bytes are safe, before the child exists.

**Test.** `tests/bugs/migration/migration_during_kill_resets_childs_connection.py`.

**Since [the recall](../recall.md).** It came back, since a seal that found the parent dying did not look for an heir, and so left its run open.
Such a seal now [recalls from the heir's descriptor](../the-agents-recall.md#dead-processes).
