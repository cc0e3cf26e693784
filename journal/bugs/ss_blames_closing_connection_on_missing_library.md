# `ss` blames a closing connection on a missing library

A model saw it, as an independent tester.

**How it showed.** Of connections that lasted 5 ms, 4% were listed as not under Nearwire.

**Cause.** The kernel's list is read first, and the guests' records afterwards. A socket that closes in between is established in the one
and missing from the other.

**Fix.** For an operator's command, a socket that no guest reports gets a second look. If a guest has it among its descriptors, it is just being
opened or closed. Otherwise the kernel is asked whether it has closed meanwhile. Only VMs with guests pay for that, and only for 256 sockets and
4,096 descriptors in one listing.

**Test.** `tests/bugs/monitoring/ss_blames_closing_connection_on_missing_library.py`
