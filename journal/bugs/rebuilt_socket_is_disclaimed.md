# A dead VM's host denied a rebuilt socket's connection

A model found it, as an independent tester of [an earlier fix](twin_elsewhere_resets_peer_outside_hosts_subnets.md). No release gave that error, but the code before that fix did.

**Cause.** The numbers at which a stream began are worked out from its counts of bytes, which a hand-back or CRIU restarts.

**Fix.** The host also notes each connection's ends. A match of those alone counts as "cannot tell", since a next owner may have the same.

**Test.** `tests/bugs/hand_back/rebuilt_socket_is_disclaimed.py`
