# A redeployed container's crash gave no error

**Found by.** A model tester.

**How it showed.** Under the default tenant, `db` ended on the client's host, and was started on another with the same address. It crashed there, and a blocked read had no error after 30 s.

**Cause.** While the host's own tenant had a record of the address, however dead, no other host's record was consulted.

**Fix.** Once the host's own container has ended and delivers nothing, a later death or doubt on another host counts too. Sockets that have been silent since the first death need no claim from that host, so the second cannot hide the first.

**Test.** `tests/bugs/crashes/redeployed_containers_crash_gives_no_error.py`
