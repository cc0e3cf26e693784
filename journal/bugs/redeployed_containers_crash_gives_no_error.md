# Under the default tenant, a container gets no error when its peer on another host crashes, if a container on its own host has had that address before

**Found by.** A model, as an independent tester of the operator's tools.

**Promise.** B3, B4 and F21. docs/runtimes.md: such a container "gets an error when its peer on another host of the fleet dies, 1.2 s later".

**How it shows.** `db` crashes or is removed on the client's host, and is started on another with the same address. The client connects, and `db`
crashes. A blocked read has no error after 30 s. The script gives namespaces the tenants that the runtimes would.

**Cause.** `Strangers::covers` in src/agent/fleet/strangers.cpp:41 is false while the host's own tenant has a record of the address, however dead,
unless it was checkpointed. So the other host's record is never consulted. By reading, the old record lasts an hour.

**Runs.** The bug showed in each of the tester's runs, also with `stopped`. Control: ECONNRESET after 1.2 to 1.4 s. Plain TCP gives no error at all.

**Not fixed.** No fix has been tried yet.

**Test.** `tests/bugs/crashes/redeployed_containers_crash_gives_no_error.py`
