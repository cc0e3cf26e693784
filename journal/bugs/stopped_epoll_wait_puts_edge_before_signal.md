# A stopped epoll wait put an edge before a signal

**Found by.** A model, by reading the code.

**How it showed.** A thread was stopped between finding nothing and sleeping. A signal came, and bytes 2.5 s later. The wait took their edge, and the handler jumped out, so the next wait hung.

**Cause.** A wait that holds a signal looked for events once more, however long it had been away.

**Fix.** It follows the rule that reads have: after 100 ms away, a held signal goes first. `poll` is left as it is, since its answer uses nothing up.

**Test.** `tests/bugs/signals/stopped_epoll_wait_puts_edge_before_signal.py`
