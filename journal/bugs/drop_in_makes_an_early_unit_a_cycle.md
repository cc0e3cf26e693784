# The drop-in made a cycle for an early unit

A model found it as what remained of [an earlier bug](drop_in_makes_an_ordering_cycle.md).

**How it showed.** A unit with `DefaultDependencies=no` that runs before `basic.target`, as a resolver does, got the drop-in. systemd then left it,
the agent or that target out.

**Cause.** The agent's unit had the default dependencies.

**Fix.** It now waits only for `local-fs.target`. A unit that runs before the file systems are mounted has no network either.

**Test.** `tests/bugs/services/drop_in_makes_an_early_unit_a_cycle.py`
