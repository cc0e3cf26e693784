# A hand-back fails while all of a VM's links are down

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A server with unread ring bytes set its links down and installed a seccomp filter. It then read `ECONNRESET`.

**Cause.** Rebuilding a socket means connecting it again, which needs a route.

**Fix.** None was found. The agent could make a route only by changing the VM's network, as with a device of its own, which the
VM's network manager would see. Repair mode can also append to the queue of a connected socket, but that moves its sequence number. The failure is visible and has no gap.

**Test.** `tests/bugs/hand_back/hand_back_with_links_down_resets.py`. It is expected to fail.

**A lead.** In a namespace with no link up, a transparent socket in repair mode could not connect. It could after `ip route add local PEER dev lo table default`, so IPv4 needs no device.
That was not built into the agent. A worker that was killed just then would leave the route in the VM, so the note would have to record it.

**Since [the recall](../recall.md).** Nothing is reset. The recalled bytes need the network, so the reader waits.
