# FIONREAD leaves out the ring's bytes while another thread has them handed back

**Found by.** A model, while testing the system as an independent tester. Its checker saw it once in a record under load.

**How it showed.** A socket had 1,000 bytes in its ring and 500 in the kernel's queue. One thread kept asking `FIONREAD`, and another set an option
that caused a hand-back. One answer was 500, though nothing had been read. No byte is lost.

**Promise broken.** Unmodified programs see the results of plain TCP, where the count falls only by a read.

**Cause.** `count_unread` asks the kernel, and then counts the guest's bytes a second time and takes the lower count. That was the cure for
[a last byte that was counted twice](peek_shows_last_byte_twice.md). A hand-back between the two steps leaves those bytes in neither figure.

**Fix.** If the guest's second count is lower than its first, `count_unread` asks the kernel again. That costs one `ioctl` more, only when a read or a hand-back
has overlapped the call. It does not loop, since a busy reader could keep it going. So one call that overlaps both a read and then a hand-back can still count low.

**Test.** `tests/bugs/hand_back/fionread_falls_during_hand_back.py` races the two calls for up to 10 s.
