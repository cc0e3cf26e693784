# A server behind a bridge in a VM gave a default tenant no error

A model read it from the code, and another showed it. No release gave that error.

**Cause.** The dead VM's host found no such socket, and [no count of a forwarded packet](nested_containers_crash_gives_default_tenant_no_error.md). A bridge counts none.

**Fix.** The host says that it cannot tell if the VM had a bridge. [A twin](twins_silent_host_resets_paused_outsider.md) with a bridge can thus stand in for another peer.

**Test.** `tests/bugs/networks/bridged_server_gives_default_tenant_no_error.py`
