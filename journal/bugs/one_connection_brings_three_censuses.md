# One connection brought three censuses

It cost a listing, and no connection.

**Found by.** `fleet_large`, which allows two censuses for a new connection and its reset. It had failed once for 0.6.0, untraced, and now failed 6 times of 22 on busy cores.

**Cause.** A log of each census showed it. The first listing had taken over 0.1 ms, so the second census, which was for the reset, began to listen for handshakes. The third found listening too dear, and to stop costs a listing.

**Fix.** A census begins to listen only if connections have been opened since the last one.

**Test.** `test_a_death_is_checked_only_by_the_vms_that_talk_to_it` in `tests/fleet/test_large_fleet.py`, unchanged.
