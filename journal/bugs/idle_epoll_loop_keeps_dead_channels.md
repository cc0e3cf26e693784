# An idle loop kept dead channels mapped

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** An idle server kept its dead peers' channels, with two descriptors each, for good.

**Cause.** After 128 waits with no ring socket, a set stopped listening to its channels and went back to the direct
path. The agent could then wake nobody.

**Fix.** That shortcut is deleted. A server of short connections now stays on the mixed path for as long as it has a
channel, at a cost that was not measured.

**Test.** `tests/bugs/guards/idle_epoll_loop_keeps_dead_channels.py`.
