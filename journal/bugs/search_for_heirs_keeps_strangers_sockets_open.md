# The search for heirs kept strangers' sockets open

**Found by.** A model, as tester. Release 0.5.0 does not have it.

**How it showed.** For every 16 to 64 workers that exited on rings, epoll in an unrelated program reported a socket that this program had closed.

**Cause.** The agent borrowed the same descriptor number from every process of the VM, and only then looked at what it had got. A borrowed socket stays in its epoll sets beyond its owner's close.

**Fix.** The agent reads the descriptor's link first, and searches only for sockets that were forked. [The decision](../proof-of-a-death.md) has the options.

**Test.** `tests/bugs/epoll/search_for_heirs_keeps_strangers_sockets_open.py`
