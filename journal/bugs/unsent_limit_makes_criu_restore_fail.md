# A VM's limit on unsent bytes made its restore fail

A model, working as a tester of the draft of 0.6.0, found it.

**How it showed.** A VM had `net.ipv4.tcp_notsent_lowat` set, and a reply of 250 kB lay in a ring when CRIU moved it. The restore failed.

**Cause.** A ring's limit followed the socket's own option, and not the VM's setting. A recall queues the whole ring past either.
CRIU puts unsent bytes back by a send that may not block, which the setting refuses.

**Fix.** The ring's limit follows the setting too. A process reads it once in 10 s at most.

**Test.** `tests/bugs/migration/unsent_limit_makes_criu_restore_fail.py` measures the unsent bytes that a recall leaves, so it needs no CRIU.
