# One dropped segment kept a client's bytes on TCP for good

**Found by.** A model, as an independent tester.

**How it showed.** A segment met a full queue in the client's own VM. The connection later got a slot, but its requests never used the ring.

**Cause.** The end that dialled counts its SYN as a byte. The guest told that from the kernel's counters of data, which count such a segment twice.
Its count of bytes sent then stayed 1 too high.

**Fix.** A socket that the guest has seen made by `socket` is known to have dialled.

**Test.** `tests/bugs/networks/dropped_packet_ends_rings_for_good.py`.
