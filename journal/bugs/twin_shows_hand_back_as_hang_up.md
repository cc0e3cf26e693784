# A twin showed its sole holder's hand-back as a hang-up

This is the second form of [a deleted registration's hang-up](deleted_watch_shows_hand_back_as_hang_up.md), whose entry has its cause and fix.

**Test.** `tests/bugs/hand_back/twin_shows_hand_back_as_hang_up.py`.
