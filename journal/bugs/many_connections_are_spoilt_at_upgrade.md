# A vfork child that lowered its limit on descriptors lost connections

**Found by.** A model, as an independent tester.

**How it showed.** A Go server with 1,100 connections passed them to its next version, and 1,091 were reset. Go puts the soft limit of 1,024 back just before
the `exec`.

**Cause.** The child makes the parent's number for a socket name that socket while it works on it. That took a free number, and a number under the limit.

**Fix.** It raises its soft limit for that time, and so does an `exec` that puts wrappers in place. Under a lowered hard limit the next program still gets an
error for unread bytes, and a socket with none now stays on TCP.

**Test.** `tests/bugs/upgrades/many_connections_are_spoilt_at_upgrade.py`
