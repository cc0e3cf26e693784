# An unseen `close` gave the next file the connection's bytes

**Found by.** A model that was looking for what a kernel hook on reads and writes would not cover.

**How it showed.** A `syscall` in libffi's memory closed a socket on rings. The next file got its number. Reading that gave the old connection's bytes,
and writing to it reached the old peer.

**Cause.** The descriptor's word stayed in the table. Only a new socket or epoll set, or a passed descriptor, cleared it.

**Fix.** Every number that the guest sees the kernel give out is cleared first. That covers both ends of a pipe or pair, `dup`, and the `ioctl`s that open
a terminal or a namespace. A result that need not be a descriptor, as of `bpf` or `landlock_create_ruleset`, is checked by the cookie. A first prototype
trusted it, and would have dropped a healthy socket whose number was Landlock's version.

A number can also change with no call that the guest sees: by an unseen `dup2`, or an unseen `open` after the `close`. So a socket's upkeep compares its
cookie, and so does each slow call on a sealed ring or saved bytes. [A restore](../surviving-a-restore.md#sockets) changes the cookie too, and is told apart.

| Other option | Why not |
|---|---|
| Compare the cookie in every call | A system call is what the short path exists to save |
| Tell the file's kind from the upkeep's `poll`, at no cost | A pipe's writing end and another TCP socket answer as the socket does |
| Wait for the peer to see the FIN and seal the rings | It may be asleep, and unread bytes would still be delivered |

**[What is left](unseen_dup2_is_noticed_late.md).** If the guest sees neither the call that closes the number nor the one that fills it, calls in the next 4 ms can still reach the old rings. That
lasts longer while an epoll set that held the socket keeps asking the kernel in the socket's place. Only the kernel could tell sooner.

**Cost.** One `getsockopt` for each upkeep that asks the kernel, so at most one in 4 ms for a socket, and none in a busy epoll loop.
On a busy machine it took 255 to 503 ns, beside 260 to 430 for the `poll` that was there already (three runs of a million).

**Test.** `tests/bugs/descriptors/unseen_close_gives_next_file_ring_bytes.py`
