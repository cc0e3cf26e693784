# The time of a finished move ended the next one

**Found by.** A model, as an independent tester of [the fix](unrestored_container_of_lost_host_hangs_partner.md) that caused it.

**How it showed.** A host's agent was stopped after a checkpoint, and the container was restored elsewhere. Its next checkpoint reset its partners of the default tenant after 1.5 s.

**Cause.** The first host still answered pings, so nobody else ended its record. Every host counted that record as missing once the container was no longer running anywhere.

**Fix.** The restoring host ends the old record if its own host has not done so in a second. A later dump of the same VM also counts as its restore.

**Test.** `tests/bugs/migration/first_moves_time_ends_second_move.py`
