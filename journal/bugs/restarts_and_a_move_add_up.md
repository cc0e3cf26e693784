# Restarts of an agent and a migration add up to a late error

A model found it, as an independent tester of release 0.3.0. It is open, and no change was tried. The error comes after 2.1 s.

**Cause.** Each new worker asks for 0.4 s before its first verdict. The partner's new host then reviews its own verdict for
another 0.4 s, since nobody has been asked about the dead host lately.

**Why it stays.** Keeping each verdict under review for 2 s would save 0.2 s, which by our reckoning leaves the script at its
limit, and would more than double the packets after a host's crash. Carrying the pressing rounds over to a new worker would let it judge
before it has asked any witness, which once caused a false reset.

**Test.** `tests/bugs/fleet/restarts_and_a_move_add_up.py` shows it.
