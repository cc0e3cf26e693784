# A parent saw its idle child's hand-back as a hang-up

A model tester found it before release, in the [rings beside an idle child](../beside-an-idle-child.md).

**How it showed.** A parent's `poll` asked the kernel during its child's hand-back, and was held up until that was over. It reported `POLLERR` and `POLLHUP` for a healthy
connection.

**Cause.** The wait asked again only if bytes were still buffered, if this process had saved them, or if it had no slot. The parent had a slot with a frozen ring.

**Fix.** A frozen ring counts as saved bytes do, in `amend_events` and in epoll's `may_come_from_hand_back`.

**Test.** `tests/bugs/hand_back/parent_sees_childs_hand_back_as_hang_up.py`.
