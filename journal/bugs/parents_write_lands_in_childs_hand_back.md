# A parent's write vanished in its idle child's hand-back

A model tester found it before release, in the [rings beside an idle child](../beside-an-idle-child.md).

**How it showed.** A parent with unread ring bytes was held up just before a write over TCP, and its idle child executed a command. The write returned its full count, but
the peer read `one three` for `one two three`.

**Cause.** A call went through the gate, `KeptIntact`, only if the ring was frozen already. A waking child freezes it from another process, so the write ran on a socket
in repair mode.

**Fix.** `may_be_rebuilt` holds for as long as a socket has a slot beside an idle child. So writes over TCP, `shutdown`, option calls and peeks that go on into the
kernel's queue take the gate, at three `fcntl` calls each. Ring calls cost the same as before. [A later fix](holders_write_lands_in_takers_hand_back.md) covers a process that takes the socket with `pidfd_getfd`.

**Test.** `tests/bugs/hand_back/parents_write_lands_in_childs_hand_back.py`.
