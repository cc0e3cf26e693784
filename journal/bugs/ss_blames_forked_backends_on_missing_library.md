# A pool of forked servers is slow to reach rings, and `ss` gives the wrong reason

**Found by.** A model, as an independent tester.

**How it showed.** PostgreSQL 15 and `pgbench -S -c200 -R6000` were both under Nearwire. After 5, 10 and 15 s, `ss` said "process is not under Nearwire" for 195, 193 and 179
of the 200 connections. All were on rings after 20 s. No byte is at stake.

**Cause.** There are two, in `guest/socket/offers.cpp`.

1. Each child's first offer counts as a loss until it has paid, and each sibling reads the level that the last has raised. So a pool climbs to the highest level, of 1,536 calls a connection.
2. Such a child has no session until its offer, and the agent takes a socket with no session for one outside Nearwire. The reason should be `little_traffic`.

**Fix.** One child at a time is on trial, and only its death with an unpaid offer raises the level. So a pool's children offer after six calls, and have sessions from then on.
A trial ends after 0.13 s if the child lives on, and the next is twice as long, up to 17 s.

With PostgreSQL 15 and `pgbench -S -c200 -R6000`, all 200 connections were on rings 0.5 s after the last had been made. Release 0.4.0 had 3 then, and 5 after 4 s.
A server that forks for each connection of 1 to 20 requests served 1.00 to 1.04 times what 0.4.0 did for each CPU-second, in three rounds of `nearwire bench short --only "that forks" --turns 10`.

A first sketch raised the level at once and then waited for that child's death. One idle child would have kept the level low for all the short ones after it.

**What is left.** A child that has made too few calls to offer still has no session, and `ss` still gives the wrong reason for it.

**Test.** `tests/bugs/monitoring/ss_blames_forked_backends_on_missing_library.py` showed it in 15 of 15 runs.
