# A retried `connect` led to a false end of file

**Found by.** A model, as an independent tester.

**How it showed.** A client retried `connect` on one socket until its server was up. The server was later killed on unread ring bytes, and the client read a clean end of file.

**Cause.** The guest had noted the failed try as the connection's error, and reports no second one.

**Fix.** That note is dropped when a `connect` begins a new connection, and again when an established socket takes a slot.

**Test.** `tests/bugs/sockets/retried_connect_reads_false_eof.py`
