# A socket that was given to a driver stayed on rings

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** It was read, and the tests show only that the rings went on. NBD, iSCSI, KCM and BPF's socket maps use a socket inside
the kernel after the program's handshake. They would miss its ring bytes, and the peer would not hear of theirs.

**Cause.** The guest knew none of those calls.

**Fix.** The two ioctls and the map's update pin the socket. [Netlink, sysfs and mounts](driver_misses_socket_on_rings.md) have a rule of their own.

**Test.** The differential cases `Driver.*`.
