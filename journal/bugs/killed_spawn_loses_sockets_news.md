# A killed vfork child lost a socket's news for good

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** A child was killed 6 instructions into `post_news`. Each later connection that had the same record, and was in an epoll set, stayed on TCP. We had expected stalled waits, and
could show none: level-triggered, edge-triggered and sleeping waits all got their bytes.

**Cause.** Posting sets the socket's bits, and then puts it in a list if it had none. A socket with bits and no place in the list was never listed again.

**Fix.** A bit of its own says that a socket is listed. The child only sets the others and a flag, and the parent's threads list such sockets.

**Cost.** One look at each socket after a spawn that has used one.

**Test.** `tests/bugs/fork_and_exec/killed_spawn_loses_sockets_news.py`
