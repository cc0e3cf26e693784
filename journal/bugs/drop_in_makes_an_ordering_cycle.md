# The drop-in made an ordering cycle

A model found it, as an independent tester of 0.4.0 before its release. A routing daemon is ordered before `network.target`. With the drop-in,
systemd left it, the agent or that target out at boot.

**Cause.** The drop-in orders its service after the agent, whose unit came after `network.target`.

**Fix.** The agent's unit no longer waits for that target. The fleet's socket binds to an address that does not exist yet. A service that has no
ordering of its own may now register the machine before that has its addresses, until the next start of a service with the drop-in.

A unit that runs before `basic.target` [needed more](drop_in_makes_an_early_unit_a_cycle.md).

**Test.** `tests/bugs/services/drop_in_makes_an_ordering_cycle.py` shows it.
