# A program outside Nearwire meets a killed peer as a reset

This bug is open. It is what remains of [a wider bug](child_meets_killed_peer_as_reset.md).

**How it shows.** A peer is killed with nothing unread, and the socket goes to a program with no guest. Its first write fails, where TCP takes that and fails the second. No byte is lost.

**Cause.** The peer's socket resets on close during a run, so this end's kernel socket is closed.

**Attempt.** A mark now tells every other guest what the reset stands for, and that is in the product. A program with no guest reads no marks.

**Why the rest stays.** The guest could connect the socket to a listener of its own that sends a FIN, as a refill does. The program would then get a false peer's address, for the sake of a write that is lost either way.

**Test.** `tests/bugs/fork_and_exec/outsider_meets_killed_peer_as_reset.py`
