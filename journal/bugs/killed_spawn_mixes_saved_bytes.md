# A killed vfork child left its parent's tables half made

**Found by.** Two models, as independent testers. The wrong bytes are in no release.

**How it showed.** After a child was killed, its parent read zeros or another connection's bytes, or hung. With a kill elsewhere, later programs missed their
unread bytes, or healthy connections were reset.

**Cause.** A signal is likeliest to land at a page fault. A new page for [saved bytes](fork_takes_a_page_for_each_unread_socket.md) was published before its
first store, and the index of cookies before it was filled. By the code, the resets came from a channel that still listed a socket which had left it.

**Fix.** A page of zeros is valid as it is. The index counts only once it is whole, and a socket leaves the channel's list first. [The index](killed_spawn_leaves_half_an_index.md) and
[the list](killed_spawn_leaves_stale_slot.md) have scripts of their own.

**Test.** None since [the recall](../recall-tests-of-sockets.md).
