# A poll of a long list did not return while other sockets were handed back

**Found by.** A model, as an independent tester of [another fix](zero_wait_beside_hand_back_misses_byte.md), which caused it. No release had it.

**How it showed.** One thread called `system()`, whose command inherited 200 sockets with unread ring bytes. Another polled 16,000 entries with a timeout of 0, and all of them were ready.
A poll that takes 16 ms ran for up to 1.3 s, with its core busy. None of the 200 sockets was in its list.

**Cause.** A wait looked again after any move of unread bytes in the process, with no limit. If a look takes longer than a hand-back, each look meets the next move.

**Fix.** A wait that has found something returns after its third look. One that has found nothing returns after its fifth, so its last three were empty.
Each byte moves only twice, so one of any three looks finds a byte that was unread when the call began.

**What is left.** By the code, a poll that meets a move in each of three looks can return the other ready descriptors without the socket that moved last. The next wait reports it.

**Test.** `tests/bugs/hand_back/long_poll_waits_for_every_hand_back.py` failed in 11 of 11 runs before the fix, and passed 20 in a row with it.
