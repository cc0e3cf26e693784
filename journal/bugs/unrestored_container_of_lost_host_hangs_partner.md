# Under the default tenant, the partners of a checkpointed container that is never restored get no error if its host has gone

**Found by.** A model, as an independent tester of the operator's tools.

**Promise.** docs/fleet.md: a dumped VM's connections are "kept for 15 minutes or the time that it was given, even if its host goes away. Then reset".
B4.

**How it shows.** With a limit of 14 s, a blocked read has no error after 60 s. With one named tenant the error comes after 14.8 s. The script ends
the VM's process and link in place of a real dump, after `vm depart --images`.

**Cause.** By reading: `Strangers::is_fresh_doubt` (src/agent/fleet/strangers.cpp) counts a host's silence only for its first 11.4 s. During those
`Node::ruling` (rulings.cpp:48) spares the awaited VM, and only its own host would have given it up.

**Runs.** The bug showed in each of the tester's runs. Control (the host stays): ECONNRESET after 15.5 s. Plain TCP gives no error at all.

**Fix.** Every host counts a dumped VM as missing when its time is up, and does not wait for the host that dumped it to say so.

**Test.** `tests/bugs/migration/unrestored_container_of_lost_host_hangs_partner.py`
