# A masquerade hid a client's crash from its server

A model found it, as an independent tester of release 0.3.0. Behind a published port, the server's reads never got an
error.

**Cause.** Only translations of the destination were read, so the server's peer seemed to be the host.

**Fix.** Translations of the source are read too.

**Test.** `tests/bugs/networks/masquerade_hides_client_crash.py` shows it.
