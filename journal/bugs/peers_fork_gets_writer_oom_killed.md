# A fork got a peer in another VM killed for memory

**Found by.** A model, as an independent tester before release.

**How it showed.** A client used 59 of its 64 MiB. Its busy server forked, and the client's cgroup was then charged for 7 MiB of the channel.

**Cause.** The server emptied the pool for its idle child by freeing the pages, for which the agent had paid. Their next writer made them again.

**Fix.** The server writes zeros over the granted blocks, and frees only the rest. So such a fork writes up to 8 MiB for each busy channel.

**Test.** `tests/bugs/fork_and_exec/peers_fork_gets_writer_oom_killed.py`
