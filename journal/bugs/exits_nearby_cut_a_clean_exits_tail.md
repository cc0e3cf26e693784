# Exits nearby cut the tail of a clean exit

A model found it, as an independent tester of [an earlier fix](twin_elsewhere_resets_peer_outside_hosts_subnets.md). No release had it.

**Cause.** Each death on that host moved the date by which a socket had to have answered, so the answers of a socket that was still delivering never counted.

**Fix.** A claimed socket is reset only after 1.1 s of its own silence, while its VM has a carrier.

**Test.** `tests/bugs/fleet/exits_nearby_cut_a_clean_exits_tail.py`
