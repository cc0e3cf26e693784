# `ss` blames a closing connection on a missing library

A model saw it, as an independent tester.

**How it showed.** Of connections that lasted 5 ms, 4% were listed as not under Nearwire.

**Cause.** The kernel's list is read first, and the guests' records afterwards. A socket that closes in between is established in the one
and missing from the other.

**Fix.** None; this is open. Looking each such socket up again would cost a lookup for every connection of a program outside Nearwire, and a
guest drops its record before the kernel closes the socket, so a smaller race would stay. Only the reason in a report is wrong.

**Test.** `tests/bugs/operator/ss_blames_closing_connection_on_missing_library.py`
