# A doubt that could not end cost a dead peer's last bytes

**Found by.** A model read it in the code, as the rest of [an earlier bug](idle_childs_command_stalls_and_drops_dead_peers_bytes.md). Another showed it.

**How it showed.** A peer sent 100 bytes, and was killed on an unread request. A forked child needed a hand-back, which waited 5 s. The reader then got an error without those bytes.

**Cause.** A hand-back waits for the end of a doubt, and no proof could come. Its failure then dropped the connection.

**Fix.** An idle child that sees the loss, but may not report it yet, notes that no answer will come. Its hand-back then starts at once, and puts the reset behind the bytes.
For any other doubt, a holder that is about to drop the connection first judges the peer's FIN as a read would, and hands back the bytes with that verdict. The 5 s remain there,
since a relative may still bring proof. That covers a channel that was sealed while the peer lived. The script reaches that code by a writer that has shut down.

**Test.** `tests/bugs/fork_and_exec/doubt_drops_dead_peers_bytes.py`
