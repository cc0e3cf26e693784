# A `shutdown` vanished in another thread's hand-back

**Found by.** A model, as an independent tester before release.

**How it showed.** A thread was held up just before its `shutdown`, while another started a command that inherited unread ring bytes. The call succeeded, and the peer got no FIN.

**Cause.** No bytes were saved yet, so the call had no turn. It came after the agent had taken the socket's image.

**Fix.** With unread ring bytes, `shutdown` has the sending turn, which a hand-back needs. That came with [the fix for takers](holders_write_lands_in_takers_hand_back.md).

**Test.** `tests/bugs/hand_back/shutdown_lands_in_other_threads_hand_back.py`
