# The probe after a hand-back took the wrong route, and reset the connection

A model found it, as an independent tester of the changes since release 0.3.0, which did not have it.
A program passed a socket on, in a VM with two links that routed by source address.

**Cause.** The probe had become a raw packet, with [the same mistake as the question](question_takes_wrong_route_and_resets.md).

**Fix.** It is routed by the socket's source address, device, mark and user. The probe that keeps firewalls' state is the
kernel's own, and was right.

**Test.** `tests/bugs/networks/hand_back_probe_takes_wrong_route_and_resets.py` shows it.
