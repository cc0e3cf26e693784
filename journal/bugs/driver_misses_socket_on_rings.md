# A driver missed a socket that was named in text or a netlink write

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** On Debian's kernel, a connection on rings was given to NBD by a netlink `write`, to usbip through sysfs, and to 9P
by `mount`. The peer never heard the driver's first request.

**Cause.** The guest looked for a socket's number only in a netlink `sendmsg`. It also kept such a socket on TCP only in the process
that gave it away.

**Fix.** A process stays on TCP once it opens generic or iSCSI netlink or one of usbip's files, or mounts 9P. The search of messages
has gone. The descriptors from before a process's first socket are examined once, since the guest has not seen them opened. A socket that a
driver may have counts as having changed hands. If its unread bytes cannot be handed back, the call gives `ENOBUFS`.

**Test.** `tests/bugs/sockets/driver_misses_socket_on_rings.py`, and `Driver.ThatAChildHasGivenASocketKeepsItsParentOnTcp`.
