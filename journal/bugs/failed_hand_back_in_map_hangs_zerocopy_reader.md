# A failed hand-back in a socket map hung a zero-copy reader

**Found by.** A model, as a tester of [the fix](error_queue_hides_failed_hand_back.md) that brought it in.

**How it showed.** A hand-back failed and left a socket with `SO_ZEROCOPY` in a socket map. Its next read never returned.

**Cause.** The guest disconnected such a socket a second time, which undid the agent's shutdown. A socket in a map looks for its error only if it is shut.

**Fix.** The guest leaves alone a socket that [is disconnected](closed_socket_hides_failed_hand_back.md) and shows an error.

**Test.** `tests/bugs/hand_back/failed_hand_back_in_map_hangs_zerocopy_reader.py`
