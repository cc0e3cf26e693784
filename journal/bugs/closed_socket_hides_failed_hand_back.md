# A closed socket hides a failed hand-back

**Found by** a tester, a model, who read the fix for [a hang in a socket map](failed_hand_back_in_map_hangs_zerocopy_reader.md).

**How it shows.** A connection has ended both ways, and its reader has an uncollected zero-copy completion. A tracer makes the agent's hand-back fail, and stops the agent before it drops the connection.
The reader skips the ring's bytes and gets the later ones, with no error. 1e9fc9a4 has the fault too.

**Cause.** `rebuilding.cpp` takes a closed socket with `POLLERR` for one that the agent has dropped. Two FINs and a completion look the same.

**Fix.** None yet. Dropping such a socket always passed this script, but hung the reader in that other case.

**Test.** `tests/bugs/hand_back/closed_socket_hides_failed_hand_back.py`.
