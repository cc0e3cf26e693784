# A pool of forked servers is slow to reach rings, and `ss` gives the wrong reason

**Found by.** A model, as an independent tester.

**How it showed.** PostgreSQL 15 and `pgbench -S -c200 -R6000` were both under Nearwire. After 5, 10 and 15 s, `ss` said "process is not under Nearwire" for 195, 193 and 179
of the 200 connections. All were on rings after 20 s. No byte is at stake.

**Cause.** There are two, in `guest/socket/offers.cpp`.

1. Each child's first offer counts as a loss until it has paid, and each sibling reads the level that the last has raised. So a pool climbs to the highest level, of 1,536 calls a connection.
2. Such a child has no session until its offer, and the agent takes a socket with no session for one outside Nearwire. The reason should be `little_traffic`.

**Fix.** None, and the bug is open. Both rules keep servers that fork for each short request from paying for sessions, and there was no time to measure a change to them.

**Test.** `tests/bugs/record/ss_blames_forked_backends_on_missing_library.py` showed it in 15 of 15 runs.
