# A closed socket hid a failed hand-back

**Found by** a tester, a model, who read the fix for [a hang in a socket map](failed_hand_back_in_map_hangs_zerocopy_reader.md).

**How it showed.** A connection had ended both ways, and its reader had an uncollected zero-copy completion. A tracer made the agent's hand-back fail, and stopped the agent before it dropped the connection.
The reader skipped the ring's bytes and got the later ones, with no error. 1e9fc9a4 has the fault too.

**Cause.** `rebuilding.cpp` took a closed socket with `POLLERR` for one that the agent had dropped. Two FINs and a completion look the same.

**Fix.** The guest leaves the socket alone only if it has been disconnected, which empties its queue. `SO_PEERNAME` tells, since it still names the peer of a connection that has only ended.
Dropping the socket always would pass this script too, but hung the reader in that other case.

**Test.** Its script [went with the hand-back](../recall-tests-of-hands.md).
