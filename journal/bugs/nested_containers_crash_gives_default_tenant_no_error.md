# A nested container's crash gave a default tenant no error

A model found it, as an independent tester of [an earlier fix](twin_elsewhere_resets_peer_outside_hosts_subnets.md). No release gave one, but the code before that fix did. A crash on unread bytes, whose reset was lost, did the same.

**Cause.** The dead VM's host denied every connection for which it found no socket.

**Fix.** It says that it cannot tell if a VM that died lately had forwarded a packet, had been sent one for an address that it lacked, or had aborted a connection.
So it does if it has listed none in the last 10 s. A socket to that VM's own address is then asked, and [a twin](twins_silent_host_resets_paused_outsider.md) can again stand in for it.

**Test.** `tests/bugs/crashes/nested_containers_crash_gives_default_tenant_no_error.py`
