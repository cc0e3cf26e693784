# A late map that forwards what arrives got nothing

It was the second case of [a wider bug](late_map_sends_bytes_round_ring.md).

**Found by.** A model, while [trying to break the fix for socket maps](../breaking-maps-and-backstop.md).

**How it showed.** A proxy's socket was put in a map whose program forwards each arrival. The proxy made no further call, and its peer went on writing to a ring that nobody read.

**Fix.** [The recall](../recall.md) needed nothing more. The agent recalls a ring that has stood still for one to two seconds, and the map then gets every byte in order.

**Test.** `tests/bugs/networks/late_map_forwards_nothing.py`
