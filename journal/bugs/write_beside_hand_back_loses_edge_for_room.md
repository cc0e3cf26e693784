# A write beside a hand-back lost its edge for room

**Found by.** A model, as an independent tester before release.

**How it showed.** A write filled the socket as another thread's command began a hand-back. The peer read everything, and an edge-triggered wait never woke.

**Cause.** [An unreleased fix](poll_reports_room_in_hand_back.md) hid room by a flag that the write cleared. It made up for the edge only if the socket had been full at first.

**Fix.** The hand-back has a flag of its own, which decides both.

**Test.** `tests/bugs/hand_back/write_beside_hand_back_loses_edge_for_room.py`
