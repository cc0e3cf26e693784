# A map that came in the middle of a hand-back gave its bytes to the peer

**Found by.** A model, by reading. It is what [the earlier work on socket maps](../socket-maps.md) had left.

**How it showed.** Another process put both sockets in a redirecting map, just after the agent's last look for one. The client then read its own request.

**Cause.** The agent refills a receive queue by `send` in repair mode, and a map's program gets every `send`. No look beforehand can exclude that.

**Fix.** While the machine has any socket map, up to 60,000 unread bytes come as one made-up segment, which no program for sends sees. The connection is reset once the map is noticed, as before.

**Cost.** On such a machine, a VM whose firewall drops the segment waits 20 ms before the agent falls back on `send`.

[Larger refills](late_map_misdirects_large_hand_back.md) are still open.

**Test.** None since [the recall](../recall-tests-of-sockets.md).
