# A killed peer's end of file was overtaken

**How it showed.** A peer was killed, and another connection got ring bytes before the agent had heard of that. epoll reported the bytes first.

**Fix.** [The ticket's date of a FIN or reset](write_after_killed_peers_fin_reads_reset.md) now places a killed peer's end on the ready list. A peer that closes stamps its slot as before, so that costs no call.
The date can be late by 0.2% of its age. [A connection with no ticket](killed_peers_end_is_dated_coarsely.md) still has the bug.

**Test.** `tests/bugs/epoll/killed_peers_end_is_overtaken.py`
