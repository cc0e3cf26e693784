# A hand-back fails while all of a VM's links are down

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A server with unread ring bytes set its links down and installed a seccomp filter. It then read `ECONNRESET`.

**Cause.** Rebuilding a socket means connecting it again, which needs a route.

**Fix.** None was found. The agent could make a route only by changing the VM's network, as with a device of its own, which the
VM's network manager would see. Repair mode can also append to the queue of a connected socket, but that moves its sequence number. The failure is visible and has no gap.

**Test.** `tests/bugs/hand_back/hand_back_with_links_down_resets.py`. It is expected to fail.
