# A connection to a link-local address never got a crash's error

A model found it, as an independent tester of release 0.3.0. The partner of a crashed VM waited for ever.

**Cause.** Such addresses are not registered, since they need not be unique.

**Fix.** The fleet gets records of them when a VM is added. They serve for news of a crash alone: not for pairing, and
not as a sign of their host's life. Where two machines share one, each connection is asked before it is reset.

**Test.** `tests/bugs/networks/link_local_peer_gets_no_error.py` shows it.
