# A socket that was given to a driver stayed on rings

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** It was read, and the tests show only that the rings went on. NBD, iSCSI, KCM and BPF's socket maps use a socket inside
the kernel after the program's handshake. They would miss its ring bytes, and the peer would not hear of theirs.

**Cause.** The guest knew none of those calls.

**Fix.** The two ioctls and the map's update pin the socket. So does any word that names it in a `sendmsg` to generic or iSCSI netlink.
Still unseen: a number that is written as text, as usbip does to sysfs, and netlink by `write` or `sendto`. Those drivers are not on the
test machine.

**Test.** The differential cases `Driver.*`.
