# A handed-back IPv6 socket kept its VM's link from being deleted

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** After a hand-back of an IPv6 socket that had its peer's FIN, deleting the VM's link waited for as long as the socket was
open.

**Cause.** The agent restores the FIN with a made-up segment, and the socket keeps that segment's route. For a raw IPv6 packet with its own
header, the kernel makes a private route that holds the link.

**Fix.** The kernel now makes the header, on a transparent raw socket that is bound to the peer's address. Routing the packet by `::1` also
freed the link, but never reached a socket that is bound to a device.

**Test.** `tests/bugs/hand_back/link_held_after_ipv6_hand_back.py`.
