# Socket hooks do not hide a crash

A model read from the manual that service addresses which socket hooks translate get no crash error.

**How it showed.** It did not. A client that was connected through hooks like Cilium's got its error, on rings and on TCP.

**Cause.** Such a hook connects the socket to the backend itself, and only `getpeername` gives the service's address. The agent lists
sockets by sock_diag, which has the true one.

**Fix.** None was needed.

**Test.** `test_a_backends_crash_reaches_its_client_through_the_hooks` in `tests/operations/test_services.py`.
