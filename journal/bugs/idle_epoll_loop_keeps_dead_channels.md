# An idle loop kept dead channels mapped

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** An idle server kept its dead peers' channels, with two descriptors each, for good.

**Cause.** After 128 waits with no ring socket, a set stopped listening to its channels and went back to the direct
path. The agent could then wake nobody.

**Fix.** That shortcut is deleted. A server of short connections now stays on the mixed path for as long as it has a
channel.
../the-cost-of-an-offer.md has what the shortcut had gained.

**Test.** `tests/bugs/memory/idle_epoll_loop_keeps_dead_channels.py`.
The shortcut's own test in `tests/guest/test_offers.py`
no longer asks that the bells leave the set. It still asks that the next connection uses rings.
